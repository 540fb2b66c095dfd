package dev.novara.bench.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import dev.novara.bench.report.Report.LateCluster;
import dev.novara.bench.report.RunStatistics.LateResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/** Groups the {@code late_other} responses that were in flight together: one cause each. */
public final class LateClusters {
  private LateClusters() {}

  /** Returns the {@code maxCount} largest clusters, in time order. */
  public static List<LateCluster> findClusters(
      RunStatistics statistics, WitnessStalls stalls, int maxCount) {
    List<LateResponse> responses =
        statistics.lateResponses.stream()
            .sorted(Comparator.comparingLong(LateResponse::sendNanos))
            .toList();
    List<LateCluster> clusters = new ArrayList<>();
    for (int first = 0, end = 0; first < responses.size(); first = end) {
      long startNanos = responses.get(first).sendNanos();
      long endNanos = startNanos;
      for (; end < responses.size() && responses.get(end).sendNanos() <= endNanos; end++) {
        endNanos =
            Math.max(endNanos, responses.get(end).sendNanos() + responses.get(end).latencyNanos());
      }
      List<LateResponse> members = responses.subList(first, end);
      clusters.add(
          new LateCluster(
              statistics.settings.convertToMillis(startNanos),
              (double) (endNanos - startNanos) / 1e3,
              members.stream().mapToInt(LateResponse::count).sum(),
              members.stream().filter(LateResponse::isBusy).mapToInt(LateResponse::count).sum(),
              members.stream().mapToLong(LateResponse::latencyNanos).max().orElseThrow(),
              members.stream().map(LateResponse::lane).distinct().sorted().toList(),
              members.stream()
                  .collect(
                      groupingBy(
                          LateResponse::responder, TreeMap::new, summingLong(LateResponse::count))),
              stalls.sumStalledNanos(startNanos, endNanos)));
    }
    return clusters.stream()
        .sorted(Comparator.comparingInt(LateCluster::count).reversed())
        .limit(maxCount)
        .sorted(Comparator.comparingDouble(LateCluster::startMs))
        .toList();
  }
}
