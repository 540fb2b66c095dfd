package dev.novara.simulator;

import static java.util.Objects.requireNonNull;

import dev.novara.book.OrderBook;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.sequencer.LaneSeat;
import dev.novara.sequencer.SequencerNode;
import dev.novara.sequencer.ingress.IngressAgent;
import dev.novara.sequencer.ingress.IngressSetup;
import dev.novara.sequencer.publish.RingDamage;
import dev.novara.sequencer.round.RoundCounters;
import dev.novara.simulator.Violation.Kind;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.agrona.concurrent.status.AtomicCounter;
import org.jspecify.annotations.Nullable;

/** A production sequencer. */
final class SequencerService extends Service {
  private record Instance(
      SequencerNode node, OrderBook book, Counters counters, SimulatedProcess process) {}

  private final int index;
  private final LaneHost laneHost;
  private final int seat;
  private final ConsensusSettings settings;
  private final QuorumCheck quorumCheck;
  private @Nullable Instance instance;
  private boolean acceptsDataLoss;
  private int suspectedEpoch;
  private Function<Supplier<Network>, @Nullable IngressSetup> ingressFactory = _ -> null;
  private boolean isRoundStalled;
  private boolean isIngressStalled;
  private boolean isEncoderStalled;
  private boolean isReplicationStalled;
  private long stepNanos;
  private LongConsumer disconnectListener = _ -> {};

  SequencerService(
      Environment environment,
      SimulatedNetwork network,
      int index,
      LaneHost laneHost,
      int seat,
      ConsensusSettings settings,
      QuorumCheck quorumCheck) {
    super(environment, network, "sequencer" + index);
    this.index = index;
    this.laneHost = laneHost;
    this.seat = seat;
    this.settings = settings;
    this.quorumCheck = quorumCheck;
  }

  @Override
  Host getHost() {
    return laneHost.getHost();
  }

  @Override
  String describeState() {
    Proposer proposer = getProposer();
    return "%s of epoch %d on host %d, %d synced replicas, last step %d, final step %d, applied step %d"
        .formatted(
            proposer.getRole(),
            proposer.getEpoch(),
            getHost().getIndex(),
            proposer.getSyncedReplicaCount(),
            getLastStep(),
            proposer.getLog().getFinalStep(),
            requireNonNull(instance).book.getLastStep());
  }

  @Override
  void runMain(SimulatedProcess process) {
    var book = new OrderBook(settings.venue());
    process.addExitAction(book::close);
    Counters counters = Counters.createInMemory();
    var lanes =
        new LaneSeat(
            laneHost.mapControl(new PreemptibleMemory(process, () -> stepNanos)),
            laneHost.getLaneAddresses(seat),
            laneHost.mapEventFiles(process),
            seat,
            new RingDamage(laneHost.mapEventFiles(process).getFinalityRecord(seat)),
            null);
    var node =
        new SequencerNode(
            settings,
            environment.profile().limits(),
            index,
            process,
            getHost()::getUtcMicros,
            new SplittableRandom(index),
            createNetwork(process, Principal.ofSequencer(index)),
            book,
            lanes,
            ingressFactory.apply(() -> createNetwork(process, Principal.ofSequencer(index))),
            counters,
            createEventLog());
    if (acceptsDataLoss) {
      acceptsDataLoss = false;
      node.getProposer().acceptDataLoss((_, lastStep) -> lastStep);
    }
    suspectedEpoch = 0;
    node.getReplicationAgent().setFailureDetector((epoch, _) -> epoch == suspectedEpoch);
    instance = new Instance(node, book, counters, process);
    process.addExitAction(
        () -> {
          environment
              .coverage()
              .add(Coverage.Event.LOST_ROUNDS, getCounter(RoundCounters.LOST_ROUNDS));
          environment.coverage().add(Coverage.Event.ELECTIONS, getProposer().getElectionCount());
          instance = null;
        });
    process.startDutyCycle(
        () -> isRoundStalled ? 0 : SimulatedProcess.runAgent(node.getRoundAgent()),
        () -> holdsEpoch() ? SimulatedProcess.SPINNING_NANOS : SimulatedProcess.POLLING_NANOS);
    process.startDutyCycle(
        () -> isEncoderStalled ? 0 : SimulatedProcess.runAgent(node.getEncoderAgent()),
        SimulatedProcess.POLLING_NANOS);
    for (IngressAgent agent : node.getIngressAgents()) {
      process.startDutyCycle(
          () -> isIngressStalled ? 0 : agent.doWork(), SimulatedProcess.POLLING_NANOS);
    }
    AtomicCounter cancelCounter = counters.getCounter("disconnect_cancels_total");
    process.startDutyCycle(
        () -> {
          if (isReplicationStalled) {
            return 0;
          }
          long startNanos = environment.scheduler().getNowNanos();
          long cancelCount = cancelCounter.get();
          int workCount = node.getReplicationAgent().doWork();
          checkQuorumRules();
          if (cancelCounter.get() != cancelCount) {
            disconnectListener.accept(startNanos);
          }
          return workCount;
        },
        SimulatedProcess.POLLING_NANOS);
    process.setSuspensionListener(this::checkQuorumRules);
  }

  private void checkQuorumRules() {
    quorumCheck.checkProposer(getProposer(), getName());
  }

  LaneHost getLaneHost() {
    return laneHost;
  }

  boolean isServing() {
    return instance != null && getProposer().isServing();
  }

  /** Returns whether the sequencer is a candidate for an epoch or has won it. */
  boolean holdsEpoch() {
    return instance != null && getProposer().getRole() != Proposer.Role.STANDBY;
  }

  boolean hasWonEpoch() {
    return instance != null && getProposer().getRole() == Proposer.Role.ACTIVE;
  }

  /** Returns whether the book is in the middle of a long step. */
  boolean hasPendingStep() {
    return instance != null && instance.book.isPending();
  }

  boolean isHalted() {
    return instance != null && instance.book.getControls().isHalted();
  }

  int getEpoch() {
    return getProposer().getEpoch();
  }

  /** Stops or resumes single threads, while the round thread runs. */
  void setThreadsStalled(boolean shouldStallEncoder, boolean shouldStallReplication) {
    isEncoderStalled = shouldStallEncoder;
    isReplicationStalled = shouldStallReplication;
  }

  /** {@code factory} gets a source of networks. Call it before the cluster runs. */
  void setIngressFactory(Function<Supplier<Network>, @Nullable IngressSetup> factory) {
    ingressFactory = factory;
  }

  void setRoundStalled(boolean shouldStall) {
    isRoundStalled = shouldStall;
  }

  void setIngressStalled(boolean shouldStall) {
    isIngressStalled = shouldStall;
  }

  long getAppliedStep() {
    return requireNonNull(instance).book.getLastStep();
  }

  long getLastStep() {
    return getProposer().getLog().getTail().getLastStep();
  }

  long getCounter(String name, Object... labels) {
    return requireNonNull(instance).counters.getCounter(name, labels).get();
  }

  /** Returns the proposer of the running process. */
  Proposer getProposer() {
    return requireNonNull(instance).node.getProposer();
  }

  /** Starts the next process with the operator's override of the election rule. */
  void restartWithOverride() {
    kill();
    acceptsDataLoss = true;
  }

  /** Makes this standby's failure detector report that the active sequencer is down. */
  void suspectActiveSequencer() {
    suspectedEpoch = instance != null && !holdsEpoch() ? getProposer().getHighestEpoch() : 0;
  }

  /** Makes each response take {@code durationNanos}. The round's planner takes it for a step. */
  void setStepNanos(long durationNanos) {
    stepNanos = durationNanos;
  }

  /** {@code listener} gets the start of each duty cycle that decides a cancel on disconnect. */
  void setDisconnectListener(LongConsumer listener) {
    disconnectListener = listener;
  }

  void requestHandover() {
    if (instance != null) {
      instance.node.getReplicationAgent().requestHandover();
    }
  }

  /** A suspended process may be inside a rehearsal, whose step the book has not counted yet. */
  boolean isDrained(FinalLog log) {
    long lastStep = log.getLastStep();
    return instance != null
        && getLastStep() == lastStep
        && instance.book.getLastStep() == lastStep
        && !instance.book.isPending()
        && (!instance.process.isSuspended()
            || instance.book.computeStateHash() == log.computeStateHash());
  }

  void checkDrained(FinalLog log) {
    if (requireNonNull(instance).book.computeStateHash() != log.computeStateHash()) {
      throw new Violation(
          Kind.DIVERGENCE, "the book of " + getName() + " differs from a replay of the final log");
    }
  }
}
