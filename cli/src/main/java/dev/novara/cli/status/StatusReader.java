package dev.novara.cli.status;

import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CounterNames;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.session.ClusterObserver;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.ingress.GatewayFault;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import dev.novara.sequencer.replication.ReplicationAgent;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/** Reads a cluster's status from this host's counters files and from the replicas' ports. */
public final class StatusReader implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final ClusterConfig config;
  private final Duration timeout;
  private final Predicate<Member> isLocal;
  private final FeedQueries queries;
  private final Network network;
  private boolean areReportsMissing;

  /** Needs the operator's key. {@code timeout} is how long to wait for each process. */
  public StatusReader(ClusterConfig config, Duration timeout) {
    this(config, timeout, member -> ProcessObservation.isLocal(config, member));
  }

  /** {@code isLocal} tells whether a member belongs to this host. */
  public StatusReader(ClusterConfig config, Duration timeout, Predicate<Member> isLocal) {
    this.isLocal = isLocal;
    this.config = config;
    this.timeout = timeout;
    Credentials credentials =
        KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.OPERATOR);
    queries = FeedQueries.create(credentials, config.getFeedAddresses(), timeout);
    network = new TcpNetwork(credentials, TcpSettings.MONITOR);
  }

  public ClusterStatus readStatus() {
    List<FeedQueries.StatusResult> results = queries.getStatuses();
    List<Integer> answeringIndexes =
        IntStream.range(0, results.size())
            .filter(index -> results.get(index).status() != null)
            .boxed()
            .toList();
    ClusterObserver.View view =
        ClusterObserver.readView(
                ConsensusSettings.from(config),
                network,
                SystemNanoClock.INSTANCE,
                answeringIndexes,
                timeout)
            .withoutClients(config.getNetworkLaneMask());
    areReportsMissing = view.answerCount() == 0 && !answeringIndexes.isEmpty();
    long finalStep =
        StatusEvaluator.getFinalStep(
            Members.listByRole(config, Role.REPLICA).stream()
                .map(member -> ProcessObservation.read(config, member, isLocal))
                .map(process -> RelayedObservations.complete(process, view))
                .toList(),
            results);
    long deadlineNanos = System.nanoTime() + timeout.toNanos() + config.electionTimeoutNanos();
    Set<Integer> laggingIndexes =
        findLaggingReplicas(
            results,
            finalStep,
            () -> {
              LockSupport.parkNanos(POLL_INTERVAL.toNanos());
              return System.nanoTime() - deadlineNanos < 0 ? queries.getStatuses() : null;
            });
    List<ProcessObservation> processes =
        Members.listCurrent(config).stream()
            .map(member -> observeProcess(member, finalStep).checkLaneDirectory(config))
            .map(process -> probeUnlinkedGateway(process, view))
            .map(
                process ->
                    process.member().role() == Role.REPLICA
                            && laggingIndexes.contains(process.member().index())
                        ? process.withState(ProcessState.LAGGING)
                        : process)
            .toList();
    return StatusEvaluator.evaluate(
        RelayedObservations.completeAll(
            processes, view, member -> Files.exists(config.getCountersPath(member.getName()))),
        results);
  }

  /**
   * Returns whether the last read got no answer from a replication port, although a feed port
   * answered. It then lacks the faults that the replicas relay.
   */
  boolean areReportsMissing() {
    return areReportsMissing;
  }

  /** A gateway reports its state on its link to the active sequencer. */
  private ProcessObservation probeUnlinkedGateway(
      ProcessObservation process, ClusterObserver.View view) {
    ClusterObserver.Report leader = view.findLeaderReport();
    return leader != null && leader.hasGatewayLink(process.member().index())
        ? process
        : process.checkRemoteGateway(config, new GatewayProbe(timeout)::probePort);
  }

  /**
   * Returns whether late answers could explain an outage: the unreachable replicas would complete a
   * quorum, and the sequencers are unobserved or report one.
   */
  public static boolean isOutageUnconfirmed(ClusterStatus status) {
    long voterCount = countReplicas(status, Set.of("synced", "lagging", "damaged", "backfilling"));
    return voterCount < Limits.QUORUM_SIZE
        && voterCount + countReplicas(status, Set.of("unreachable")) >= Limits.QUORUM_SIZE
        && status.sequencers().stream().anyMatch(StatusReader::mayHaveQuorum);
  }

  private static long countReplicas(ClusterStatus status, Set<String> states) {
    return status.replicas().stream().filter(replica -> states.contains(replica.state())).count();
  }

  private static boolean mayHaveQuorum(ClusterStatus.Responder sequencer) {
    return sequencer.state().equals("remote")
        || (sequencer.state().equals("active")
            && sequencer.counters().getOrDefault(CounterNames.SYNCED_REPLICAS, 0L)
                >= Limits.QUORUM_SIZE);
  }

  /**
   * Returns the synced replicas that do not flush and apply {@code finalStep}. One with a hung disk
   * still answers. {@code nextResults} asks them again, and returns null after the timeout.
   */
  static Set<Integer> findLaggingReplicas(
      List<FeedQueries.StatusResult> firstResults,
      long finalStep,
      Supplier<@Nullable List<FeedQueries.StatusResult>> nextResults) {
    var indexes = new HashSet<Integer>();
    for (FeedQueries.StatusResult result : firstResults) {
      if (result.status() != null && result.status().state() == ReplicaState.SYNCED) {
        indexes.add(result.replicaIndex());
      }
    }
    List<FeedQueries.StatusResult> results = firstResults;
    while (results != null) {
      for (FeedQueries.StatusResult result : results) {
        if (result.status() != null
            && Math.min(result.status().flushedStep(), result.status().appliedStep())
                >= finalStep) {
          indexes.remove(result.replicaIndex());
        }
      }
      results = indexes.isEmpty() ? null : nextResults.get();
    }
    return indexes;
  }

  @Override
  public void close() {
    queries.close();
    network.close();
  }

  /**
   * A frozen cgroup or a stuck thread looks like a running process, so a process has to show
   * progress: a new cycle if it is a gateway or the active sequencer, and for a standby a book that
   * has reached {@code finalStep}.
   */
  ProcessObservation observeProcess(Member member, long finalStep) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos() + config.electionTimeoutNanos();
    ProcessObservation process = ProcessObservation.read(config, member, isLocal);
    String cycleCounter =
        member.role() == Role.GATEWAY
            ? CounterNames.GATEWAY_CYCLES
            : ReplicationAgent.ROUND_CYCLES_COUNTER;
    long cycleCount = process.getCounter(cycleCounter);
    while ((member.role() == Role.SEQUENCER
            || process.counters().containsKey(CounterNames.GATEWAY_CYCLES))
        && process.state() == ProcessState.RUNNING) {
      boolean isActive =
          member.role() == Role.GATEWAY || process.getCounter(CounterNames.ACTIVE) == 1;
      long appliedStep =
          process.getCounter(CounterNames.FINAL_STEP)
              - process.getCounter(CounterNames.STANDBY_LAG);
      boolean hasProgress =
          isActive ? process.getCounter(cycleCounter) != cycleCount : appliedStep >= finalStep;
      boolean isExpired = System.nanoTime() - deadlineNanos > 0;
      // A gateway has the same time to catch up as a standby.
      if (hasProgress && (isExpired || !process.hasFault(GatewayFault.BEHIND))) {
        break;
      }
      if (isExpired) {
        return process.withState(isActive ? ProcessState.PAUSED : ProcessState.LAGGING);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      process = ProcessObservation.read(config, member, isLocal);
    }
    return process;
  }
}
