package dev.novara.audit.check;

import dev.novara.audit.record.RecordFile;
import dev.novara.audit.record.Venue;
import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.TickSizeCodes;
import dev.novara.protocol.feed.ControlState;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks the drained records of all lanes against a running cluster that had no other clients. */
public final class ClusterCheck {
  public static final int REPLICA_COUNT = 5;
  public static final int NO_LANE = -1;
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private record Reading(long lastStep, String lastFailure) {}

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

  /** Adds every violation to the findings. */
  public void check(Path recordDirectory, RunHistory history) throws IOException {
    List<LaneChecker> lanes = checkLanes(recordDirectory, history);
    try (var queries =
        FeedQueries.create(credentials, cluster.getFeedAddresses(), PROGRESS_TIMEOUT)) {
      waitUntilDisconnectedFirmsAreCancelled(queries);
      long finalStep = queries.getFinalStep();
      Set<Long> tickSizeCodes =
          Stream.concat(
                  history.earlierTickSizes.stream(),
                  cluster.gateways().stream().map(ClusterConfig.Gateway::tickSize))
              .map(TickSizeCodes::encodeSize)
              .collect(Collectors.toSet());
      var controlChecker =
          new ControlChecker(cluster.limits(), history.confirmedControls, tickSizeCodes, findings);
      if (history.hasMemberCommands) {
        controlChecker.permitFlushProbes();
      }
      var logChecker =
          new LogChecker(venue, lanes, controlChecker, this::getHostIndex, history, findings);
      var damagedLaneChecker =
          new DamagedLaneChecker(
              history.uncheckedLane == NO_LANE
                  ? List.of()
                  : lanes.get(history.uncheckedLane).getEntries(),
              firm -> firm % venue.laneCount() == history.uncheckedLane,
              history,
              findings);
      var reference = new LogDigest("the log", findings);
      List<LogDigest> digests =
          IntStream.range(0, REPLICA_COUNT)
              .parallel()
              .mapToObj(index -> readReplicaLog(index, finalStep, history.isPruned))
              .toList();
      List<FixChecker> fixCheckers = createFixCheckers(history);
      List<DropCopyChecker> dropCopyCheckers =
          history.dropCopies.stream()
              .map(record -> new DropCopyChecker(record, history.listFixRecords(), findings))
              .toList();
      var memberChecker =
          new MemberChecker(
              history.memberChanges,
              cluster.sequencers().size(),
              firm -> firm % venue.laneCount() == history.uncheckedLane,
              findings);
      Consumer<LogStep> checkers =
          reference
              .andThen(logChecker)
              .andThen(damagedLaneChecker)
              .andThen(memberChecker)
              .andThen(step -> dropCopyCheckers.forEach(checker -> checker.accept(step)))
              .andThen(step -> fixCheckers.forEach(checker -> checker.accept(step)));
      if (!readLog(credentials, finalStep, checkers)) {
        return;
      }
      logChecker.finish();
      damagedLaneChecker.finish();
      memberChecker.finish();
      dropCopyCheckers.forEach(DropCopyChecker::finish);
      fixCheckers.forEach(
          checker -> checker.finish(logChecker.getBook().getOpenOrders(checker.getFirm())));
      digests.forEach(digest -> digest.checkIsPrefixOf(reference, Promise.P5));
      history.observers.stream()
          .flatMap(observer -> observer.getDigests().stream())
          .forEach(digest -> digest.checkIsPrefixOf(reference, Promise.P4));
      checkOpenOrders(queries, logChecker.getBook(), finalStep);
      ControlState controls = queries.getControlState(finalStep);
      if (!logChecker.getBook().getControls().isEqualTo(controls)) {
        findings.addViolation(Promise.CONTROLS, "the log does not give " + controls);
      }
      List<LaneOwner> owners = queries.getLaneOwners();
      if (!logChecker.getBook().getGrants().isEqualTo(owners)) {
        findings.addViolation(Promise.CONTROLS, "the log does not give the grants " + owners);
      }
      checkCertificates(queries, history.isPruned ? finalStep : 1, finalStep);
      int firm = venue.firmCount() - 1;
      // Release 0.1.0 formatted no firm keys.
      if (history.lastLegacyEpoch == 0
          || Files.exists(cluster.keyDirectory().resolve("firm" + firm + ".key"))) {
        readLog(
            keys.loadCredentials(Principal.ofFirm(firm)),
            finalStep,
            new AnonymityChecker(firm, findings));
      }
    } catch (FeedException exception) {
      findings.addViolation(Promise.RECOVERY, "a query failed: " + exception.getMessage());
    }
  }

  /** Returns the index of the lane directory whose sequencer owns {@code epoch}. */
  public int getHostIndex(int epoch) {
    List<ClusterConfig.Sequencer> sequencers = cluster.sequencers();
    return cluster
        .getLaneDirectories()
        .indexOf(sequencers.get(Math.floorMod(epoch - 1, sequencers.size())).laneDirectory());
  }

  /** Returns the highest epoch that a replica which answers has promised, or 1. */
  public int findPromisedEpoch() {
    return getStatuses().values().stream().mapToInt(ReplicaStatus::promisedEpoch).max().orElse(1);
  }

  public long getFinalStep() {
    try (var queries =
        FeedQueries.create(credentials, cluster.getFeedAddresses(), PROGRESS_TIMEOUT)) {
      return queries.getFinalStep();
    }
  }

  private List<FixChecker> createFixCheckers(RunHistory history) {
    return history.fixPeriods.stream()
        .flatMap(
            period ->
                period.records().stream()
                    .map(record -> new FixChecker(record, period, history, findings)))
        .toList();
  }

  private List<LaneChecker> checkLanes(Path recordDirectory, RunHistory history)
      throws IOException {
    List<LaneChecker> lanes = new ArrayList<>();
    List<Timings> laneTimings = new ArrayList<>();
    for (int lane = 0; lane < venue.getClientCount(); lane++) {
      Path path = RecordFile.getPath(recordDirectory, lane);
      if (lane != history.uncheckedLane && !Files.exists(path)) {
        throw new NovaraException(path + " does not exist: every lane must be recorded");
      }
      laneTimings.add(new Timings(venue));
      lanes.add(
          new LaneChecker(
              lane, new RecordFile(path), venue, history, findings, laneTimings.getLast()));
    }
    IntStream.range(0, lanes.size())
        .parallel()
        .filter(lane -> lane != history.uncheckedLane)
        .forEach(lane -> lanes.get(lane).check());
    var timings = new Timings(venue);
    laneTimings.forEach(timings::addAll);
    timings.report(findings);
    return lanes;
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

  /** Returns whether the replicas together sent every step up to {@code finalStep}. */
  private boolean readLog(Credentials reader, long finalStep, Consumer<LogStep> consumer) {
    Reading reading =
        readSteps(reader, cluster.getFeedAddresses(), 1, finalStep, Integer.MAX_VALUE, consumer);
    return checkIsComplete("the feed", reading, finalStep);
  }

  /** After a prune, a replica that caught up by a snapshot may lack steps, but not the last one. */
  private LogDigest readReplicaLog(int index, long finalStep, boolean isPruned) {
    var digest = new LogDigest("replica" + index, findings);
    var addresses = FeedReader.restrictTo(cluster.getFeedAddresses().get(index));
    long firstStep = 1;
    while (true) {
      boolean maySkip = isPruned && firstStep < finalStep;
      Reading reading =
          readSteps(
              credentials,
              addresses,
              firstStep,
              finalStep,
              maySkip ? 2 * REPLICA_COUNT : Integer.MAX_VALUE,
              digest);
      if (!maySkip || reading.lastStep() >= finalStep) {
        checkIsComplete("replica" + index, reading, finalStep);
        return digest;
      }
      firstStep = Math.min(finalStep, reading.lastStep() + 2 + finalStep / 16);
      findings.addCount("skipped steps of pruned replicas", firstStep - 1 - reading.lastStep());
      digest.skipTo(firstStep);
    }
  }

  private boolean checkIsComplete(String source, Reading reading, long finalStep) {
    if (reading.lastStep() < finalStep) {
      findings.addViolation(
          Promise.RECOVERY, source + " did not send steps 1 to " + finalStep + ": " + reading);
    }
    return reading.lastStep() >= finalStep;
  }

  private static Reading readSteps(
      Credentials reader,
      List<InetSocketAddress> addresses,
      long firstStep,
      long finalStep,
      int maxFailureCount,
      Consumer<LogStep> consumer) {
    FeedClient client =
        FeedReader.subscribe(
            reader,
            addresses,
            firstStep,
            step -> {
              if (step.step() <= finalStep) {
                consumer.accept(step);
              }
            });
    try (client) {
      long progressNanos = System.nanoTime();
      while (client.getCompleteStep() < finalStep
          && client.getFailureCount() < maxFailureCount
          && System.nanoTime() - progressNanos < PROGRESS_TIMEOUT.toNanos()) {
        long previousStep = client.getCompleteStep();
        client.poll(10_000_000);
        if (client.getCompleteStep() > previousStep) {
          progressNanos = System.nanoTime();
        }
      }
      return new Reading(client.getCompleteStep(), client.getLastFailure());
    } catch (FeedException exception) {
      return new Reading(client.getCompleteStep(), exception.toString());
    }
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

  private void checkCertificates(FeedQueries queries, long firstStep, long finalStep) {
    for (long step : new long[] {firstStep, (finalStep + firstStep) / 2, finalStep}) {
      try {
        var unused = queries.getCertificate(step, keys);
      } catch (NovaraException exception) {
        findings.addViolation(
            Promise.P3, "no certificate for step " + step + ": " + exception.getMessage());
      }
    }
  }
}
