package dev.novara.audit.check;

import dev.novara.audit.record.RecordFile;
import dev.novara.audit.record.Venue;
import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.ControlState;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Checks the drained records of all lanes against a running cluster that had no other clients. */
public final class ClusterCheck {
  public static final int REPLICA_COUNT = 5;
  public static final int NO_LANE = -1;
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterConfig cluster;
  private final Venue venue;
  private final Findings findings;
  private final KeyDirectory keys;
  private final Credentials credentials;

  public ClusterCheck(ClusterConfig cluster, Findings findings) {
    this.cluster = cluster;
    this.findings = findings;
    venue = Venue.fromConfig(cluster);
    keys = KeyDirectory.open(cluster.keyDirectory());
    credentials = keys.loadCredentials(Principal.OPERATOR);
  }

  public FeedObserver startObserver() {
    return new FeedObserver(credentials, cluster.getFeedAddresses(), findings);
  }

  /** Returns the status of each replica that answers promptly, by replica index. */
  public Map<Integer, ReplicaStatus> getStatuses() {
    Map<Integer, ReplicaStatus> statuses = new HashMap<>();
    try (var queries =
        FeedQueries.create(credentials, cluster.getFeedAddresses(), Duration.ofMillis(100))) {
      for (FeedQueries.StatusResult result : queries.getStatuses()) {
        if (result.status() != null) {
          statuses.put(result.replicaIndex(), result.status());
        }
      }
    }
    return statuses;
  }

  /**
   * Adds every violation to the findings. {@code observers} are closed. The record of {@code
   * truncatedLane} is ignored.
   */
  public void check(
      Path recordDirectory,
      List<Outage> outages,
      List<FeedObserver> observers,
      List<ControlStep> confirmedControls,
      int truncatedLane)
      throws IOException {
    var timings = new Timings(venue);
    List<LaneChecker> lanes = new ArrayList<>();
    for (int lane = 0; lane < venue.laneCount(); lane++) {
      Path path = RecordFile.getPath(recordDirectory, lane);
      if (!Files.exists(path)) {
        throw new NovaraException(path + " does not exist: every lane must be recorded");
      }
      lanes.add(new LaneChecker(lane, new RecordFile(path), venue, outages, findings, timings));
      if (lane != truncatedLane) {
        lanes.getLast().check();
      }
    }
    timings.report(findings);
    try (var queries =
        FeedQueries.create(credentials, cluster.getFeedAddresses(), PROGRESS_TIMEOUT)) {
      waitUntilDisconnectedFirmsAreCancelled(queries);
      long finalStep = queries.getFinalStep();
      var controlChecker = new ControlChecker(cluster.limits(), confirmedControls, findings);
      var logChecker = new LogChecker(venue, lanes, controlChecker, findings);
      List<LogDigest> digests =
          IntStream.range(0, REPLICA_COUNT)
              .mapToObj(index -> new LogDigest("replica" + index, findings))
              .toList();
      boolean[] isComplete = new boolean[REPLICA_COUNT];
      IntStream.range(0, REPLICA_COUNT)
          .parallel()
          .forEach(
              index ->
                  isComplete[index] =
                      readLog(
                          credentials,
                          index,
                          finalStep,
                          index == 0 ? digests.get(0).andThen(logChecker) : digests.get(index)));
      if (isComplete[0]) {
        logChecker.finish();
        digests.forEach(digest -> digest.checkIsPrefixOf(digests.getFirst(), Promise.P5));
        observers.stream()
            .flatMap(observer -> observer.getDigests().stream())
            .forEach(digest -> digest.checkIsPrefixOf(digests.getFirst(), Promise.P4));
        checkOpenOrders(queries, logChecker.getBook(), finalStep);
        ControlState controls = queries.getControlState(finalStep);
        if (!logChecker.getBook().getControls().isEqualTo(controls)) {
          findings.addViolation(Promise.CONTROLS, "the log does not give " + controls);
        }
        checkCertificates(queries, finalStep);
        int firm = venue.firmCount() - 1;
        readLog(
            keys.loadCredentials(Principal.ofFirm(firm)),
            0,
            finalStep,
            new AnonymityChecker(firm, findings));
      }
    } catch (FeedException exception) {
      findings.addViolation(Promise.RECOVERY, "a query failed: " + exception.getMessage());
    }
  }

  /** A firm that still has orders at the timeout is reported by the {@link LogChecker}. */
  private void waitUntilDisconnectedFirmsAreCancelled(FeedQueries queries) {
    long deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
    // The last steps are cancels that may remove nothing, one disconnect timeout after the close.
    LockSupport.parkNanos(2 * venue.finalityBoundNanos() + 500_000_000);
    for (int firm = 0; firm < venue.firmCount(); firm++) {
      while (Venue.hasCancelOnDisconnect(firm)
          && !queries.getOpenOrders(firm, 0, 0).orders().isEmpty()
          && System.nanoTime() < deadlineNanos) {
        LockSupport.parkNanos(50_000_000);
      }
    }
  }

  /** Returns whether the replica sent every step up to {@code finalStep}. */
  private boolean readLog(
      Credentials reader, int replicaIndex, long finalStep, Consumer<LogStep> consumer) {
    var addresses = FeedReader.restrictTo(cluster.getFeedAddresses().get(replicaIndex));
    String failure;
    try (FeedClient client =
        FeedReader.subscribe(
            reader,
            addresses,
            step -> {
              if (step.step() <= finalStep) {
                consumer.accept(step);
              }
            })) {
      long progressNanos = System.nanoTime();
      while (System.nanoTime() - progressNanos < PROGRESS_TIMEOUT.toNanos()) {
        long previousStep = client.getCompleteStep();
        client.poll(10_000_000);
        if (client.getCompleteStep() >= finalStep) {
          return true;
        } else if (client.getCompleteStep() > previousStep) {
          progressNanos = System.nanoTime();
        }
      }
      failure =
          "it stopped after step " + client.getCompleteStep() + "; " + client.getLastFailure();
    } catch (FeedException exception) {
      failure = exception.toString();
    }
    findings.addViolation(
        Promise.RECOVERY,
        "replica" + replicaIndex + " did not send steps 1 to " + finalStep + ": " + failure);
    return false;
  }

  private void checkOpenOrders(FeedQueries queries, ReferenceBook book, long finalStep) {
    for (int firm = 0; firm < venue.firmCount(); firm++) {
      OpenOrders page = queries.getOpenOrders(firm, 0, finalStep);
      List<OpenOrders.Order> orders = new ArrayList<>(page.orders());
      while (page.hasMore()) {
        page = queries.getOpenOrders(firm, orders.getLast().clientOrderId(), finalStep);
        orders.addAll(page.orders());
      }
      if (page.lastOrderId() != book.getLastId(firm) || !orders.equals(book.getOpenOrders(firm))) {
        findings.addViolation(
            Promise.MATCHING,
            "the orders or last id of firm "
                + firm
                + " at step "
                + page.step()
                + " differ from the reference book");
      }
    }
  }

  private void checkCertificates(FeedQueries queries, long finalStep) {
    for (long step : new long[] {1, (finalStep + 1) / 2, finalStep}) {
      try {
        var unused = queries.getCertificate(step, keys);
      } catch (NovaraException exception) {
        findings.addViolation(
            Promise.P3, "no certificate for step " + step + ": " + exception.getMessage());
      }
    }
  }
}
