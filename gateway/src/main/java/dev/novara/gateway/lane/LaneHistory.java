package dev.novara.gateway.lane;

import dev.novara.client.HistoryVerifier;
import dev.novara.client.ResumePoint;
import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedQueries;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.orders.OrderReconstruction;
import dev.novara.gateway.store.LogMarker;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a store that has never held a lane takes over from the log.
 *
 * @param ordersByFirm the resting orders at the lane's last marker, or else at {@code lastStep}
 * @param steps the lane's steps after that marker, which no gateway may have reported
 * @param lastStep the final step through which the log was read
 */
public record LaneHistory(
    Map<Integer, OrderReconstruction> ordersByFirm, List<FinalStep> steps, long lastStep) {
  /**
   * Blocks until it has read {@code lane} through {@code minStep} or a later step.
   *
   * @param firstOrderStepsByFirm the firms that have had a request by {@code minStep}
   * @throws NovaraException if the replicas do not answer
   */
  public static LaneHistory readHistory(
      ClusterConfig config,
      int lane,
      FeedQueries queries,
      Map<Integer, Long> firstOrderStepsByFirm,
      long minStep) {
    Map<Integer, List<OpenOrders>> pagesByFirm = new HashMap<>();
    long lastStep = minStep;
    long firstOrderStep = minStep + 1;
    for (var entry : firstOrderStepsByFirm.entrySet()) {
      List<OpenOrders> pages = queryOrders(queries, entry.getKey(), lastStep);
      pagesByFirm.put(entry.getKey(), pages);
      lastStep = pages.getLast().step();
      firstOrderStep = Math.clamp(entry.getValue(), 1, firstOrderStep);
    }
    var search = new MarkerSearch(config, lane);
    long firstStep = search.searchBackwards(firstOrderStep, lastStep);
    // The last marker can be among the missing steps.
    long markerStep =
        search.getLastMarkerStep() == 0 && !search.hasMissingSteps()
            ? lastStep
            : Math.max(firstStep - 1, search.getLastMarkerStep());
    var history = new LaneHistory(new HashMap<>(), new ArrayList<>(), lastStep);
    pagesByFirm.forEach(
        (firm, pages) ->
            history.ordersByFirm.put(firm, new OrderReconstruction(markerStep, pages)));
    if (firstStep <= lastStep) {
      history.readSteps(config, lane, firstStep, markerStep);
    }
    return history;
  }

  private static List<OpenOrders> queryOrders(FeedQueries queries, int firm, long minStep) {
    List<OpenOrders> pages = new ArrayList<>(List.of(queries.getOpenOrders(firm, 0, minStep)));
    while (pages.getLast().hasMore()) {
      OpenOrders page = pages.getLast();
      pages.add(queries.getOpenOrders(firm, page.orders().getLast().clientOrderId(), page.step()));
    }
    return pages;
  }

  private void readSteps(ClusterConfig config, int lane, long firstStep, long markerStep) {
    var reader =
        new FinalStepReader(
            new LogMarker(Path.of(""), Long.MAX_VALUE),
            new HistoryVerifier(ResumePoint.ofStep(1), 0),
            () -> {});
    var key = KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.ofLane(lane));
    try (var feed = FeedClient.create(key, config.getFeedAddresses(), reader)) {
      feed.subscribe(firstStep, FeedFilter.OWN_LANE, FeedClient.ANY_INCARNATION);
      while (feed.getCompleteStep() < lastStep) {
        feed.poll(FeedClient.DEFAULT_TIMEOUT_NANOS);
        for (FinalStep step : reader.removeSteps(Math.min(lastStep, feed.getCompleteStep()) + 1)) {
          OrderReconstruction orders = ordersByFirm.get(step.firm);
          if (orders != null) {
            orders.addStep(step);
          }
          if (step.step > markerStep) {
            steps.add(step);
          }
        }
      }
    }
  }
}
