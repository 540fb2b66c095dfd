package dev.novara.sequencer;

import dev.novara.book.OrderBook;
import dev.novara.consensus.AsyncEventLog;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.election.KeptStepSelector;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.platform.thread.CpuExchange;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ingress.IngressShards;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import dev.novara.protocol.runtime.IdleMode;
import dev.novara.protocol.runtime.ResourceStack;
import dev.novara.sequencer.ingress.IngressAgent;
import dev.novara.sequencer.ingress.IngressSetup;
import dev.novara.sequencer.ingress.IngressWarmUp;
import dev.novara.sequencer.lanefile.LaneFileMappings;
import dev.novara.sequencer.publish.FinalityPublisher;
import dev.novara.sequencer.replication.ReplicationAgent;
import dev.novara.sequencer.round.ResponderFiles;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SystemEpochMicroClock;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.YieldingIdleStrategy;
import org.jspecify.annotations.Nullable;

/** A running sequencer, active or standby, with its lock, mappings, book and threads. */
public final class SequencerProcess implements AutoCloseable {
  /** A handover gives up by itself after half as many election timeouts, unless it is stuck. */
  private static final int HANDOVER_TIMEOUTS = 20;

  private static final long MAX_WARM_UP_DELAY_NANOS = 1_000_000_000;

  private final ResourceStack resources = new ResourceStack();
  private final ClusterConfig config;
  private final int index;
  private final ClusterConfig.Sequencer member;
  private Runnable startCompletion = () -> {};

  private SequencerProcess(ClusterConfig config, int index) {
    this.config = config;
    this.index = index;
    member = config.sequencers().get(index);
  }

  /**
   * Starts sequencer {@code index} as a standby. Call {@link #completeStart} next.
   *
   * @param dataLossOverride if not null, five replicas in any state may elect it once
   */
  public static SequencerProcess start(
      ClusterConfig config,
      int index,
      UnaryOperator<Network> networkDecorator,
      @Nullable KeptStepSelector dataLossOverride) {
    var process = new SequencerProcess(config, index);
    process.resources.closeOnFailure(() -> process.open(networkDecorator, dataLossOverride));
    return process;
  }

  /**
   * Warms up, which takes seconds, and reports that it is ready. Another thread may close it
   * meanwhile.
   */
  public void completeStart() {
    startCompletion.run();
  }

  private void open(
      UnaryOperator<Network> networkDecorator, @Nullable KeptStepSelector dataLossOverride) {
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    String name = "sequencer" + index;
    LaneDirectory laneDirectory = lockSeat();
    // Until the agents start, their CPUs are idle, and the background CPUs may be busy.
    List<Integer> backgroundCpus = CpuAffinity.getAllowedCpus();
    restrictProcessIfPinned(
        Stream.concat(backgroundCpus.stream(), member.cpus().stream()).toList());
    Executor executor = task -> Thread.ofPlatform().daemon().start(task);
    CompletableFuture<Credentials> pendingCredentials =
        CompletableFuture.supplyAsync(
            () -> keys.loadCredentials(Principal.ofSequencer(index)), executor);
    CompletableFuture<Network> pendingNetwork =
        pendingCredentials.thenApplyAsync(
            credentials -> new TcpNetwork(credentials, TcpSettings.REPLICATION), executor);
    Counters counters = Counters.create(config.getCountersPath(name));
    LaneFileMappings mappings = mapLaneFiles(laneDirectory, counters);
    LaneSeat lanes = openLanes(laneDirectory, mappings, name);
    new FinalityPublisher(lanes.eventFiles(), lanes.seat()).bindCluster(keys.getClusterId());
    AsyncEventLog eventLog = resources.add(new AsyncEventLog(SequencerProcess.class));
    var settings = ConsensusSettings.from(config);
    OrderBook book = resources.add(new OrderBook(config.venue()));
    Network network = resources.add(networkDecorator.apply(waitForNetwork(pendingNetwork)));

    pendingCredentials
        .join()
        .setReplacementHandler(cause -> AgentThreads.haltProcess(Thread.currentThread(), cause));
    var node =
        new SequencerNode(
            settings,
            config.limits(),
            index,
            SystemNanoClock.INSTANCE,
            new SystemEpochMicroClock(),
            new SecureRandom(),
            network,
            book,
            lanes,
            openIngress(keys, pendingCredentials.join(), networkDecorator, eventLog),
            counters,
            eventLog);
    mappings.setRoundCycleCounter(node.getRoundAgent()::getCycleCount);
    node.getReplicationAgent()
        .setFailureDetector(
            resources.add(
                new LocalFailureDetector(
                    config,
                    settings,
                    node.getProposer().getOwnReport(),
                    node.getProposer().getReports(),
                    lanes.eventFiles())));
    if (dataLossOverride != null) {
      node.getProposer().acceptDataLoss(dataLossOverride);
    }
    node.getProposer().getOwnReport().setDetachedLaneSource(mappings::getDetachedLaneMask);
    node.getProposer().getOwnReport().setPriority(member.cpus().size());
    node.getReplicationAgent().setWarmingUp(config.idleMode() == IdleMode.SPIN);
    AgentThreads threads = resources.add(new AgentThreads());
    restrictProcessIfPinned(backgroundCpus);

    CpuExchange cpuExchange =
        config.idleMode() == IdleMode.SPIN && member.cpus().size() == CpuExchange.THREAD_COUNT
            ? new CpuExchange(
                lanes.control().wrapCpuTable(),
                lanes.seat(),
                member.cpus(),
                book::getLastStep,
                node.getEngine()::getBusyCount,
                node.getRoundAgent()::isActive)
            : null;
    startAgents(
        threads,
        List.of(node.getRoundAgent(), node.getEncoderAgent(), node.getReplicationAgent()),
        cpuExchange);
    startIngressAgents(threads, node.getIngressAgents());
    resources.add(() -> waitForHandover(node));
    startCompletion =
        () -> {
          if (config.idleMode() == IdleMode.SPIN) {
            if (lanes.eventFiles().getFinalityRecord(lanes.seat()).getEpochCount() > 0) {
              waitForCatchUp(node.getReplicationAgent());
            }
            warmUp(node, eventLog);
          }
          if (cpuExchange != null) {
            cpuExchange.start();
          }
          counters.markReady();
        };
  }

  private @Nullable IngressSetup openIngress(
      KeyDirectory keys,
      Credentials credentials,
      UnaryOperator<Network> networkDecorator,
      EventLog eventLog) {
    var shards = IngressShards.from(config);
    if (shards.shardCount() == 0) {
      return null;
    }
    // The key of a later gateway can arrive with the member list, and its link waits for it.
    if (keys.lacksGatewayKeys(1)) {
      // The local lanes need no gateway.
      eventLog.log(
          "serving no gateway, because public.keys lacks a gateway's key: run 'novara key add-gateways'");
      return null;
    }
    List<Network> networks = new ArrayList<>();
    List<List<InetSocketAddress>> addresses = new ArrayList<>();
    for (int shard : IntStream.range(0, shards.shardCount()).toArray()) {
      networks.add(
          resources.add(networkDecorator.apply(new TcpNetwork(credentials, TcpSettings.INGRESS))));
      addresses.add(
          config.gateways().stream().map(gateway -> gateway.getIngressAddress(shard)).toList());
    }
    return new IngressSetup(shards, IngressTiming.from(config), networks, addresses);
  }

  private void startIngressAgents(AgentThreads threads, List<IngressAgent> agents) {
    for (int shard = 0; shard < agents.size(); shard++) {
      IngressAgent agent = agents.get(shard);
      boolean isPinned = shard < member.ingressCpus().size();
      threads.start(
          agent,
          agent.createIdleStrategy(config.idleMode(), isPinned),
          isPinned ? member.ingressCpus().get(shard) : CpuAffinity.UNPINNED);
    }
  }

  private void restrictProcessIfPinned(List<Integer> cpus) {
    if (!member.cpus().isEmpty()) {
      CpuAffinity.restrictProcess(cpus);
    }
  }

  private static Network waitForNetwork(CompletableFuture<Network> pendingNetwork) {
    try {
      return pendingNetwork.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  /** After a restart clients may be waiting, and the warm-up would occupy the compilers. */
  private static void waitForCatchUp(ReplicationAgent agent) {
    long deadlineNanos = System.nanoTime() + MAX_WARM_UP_DELAY_NANOS;
    while (agent.isStarting() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(MAX_WARM_UP_DELAY_NANOS / 100);
    }
  }

  /** The sequencer already follows the log, and can take over if no other one can. */
  private void warmUp(SequencerNode node, EventLog eventLog) {
    long startNanos = System.nanoTime();
    SequencerWarmUp.run();
    if (!node.getIngressAgents().isEmpty()) {
      IngressWarmUp.run();
    }
    if (!node.getRoundAgent().isActive()) {
      // It empties the young generation. See journal/process-launch.md.
      System.gc();
    }
    node.getReplicationAgent().setWarmingUp(false);
    eventLog.log("warmed up in %d ms", (System.nanoTime() - startNanos) / 1_000_000);
  }

  private LaneDirectory lockSeat() {
    Path directory = member.laneDirectory();
    LaneDirectory lanes = resources.add(ResponderFiles.openLanes(config, member.host(), directory));
    resources.add(LaneDirectory.lockSeat(directory, config.getSeat(index)));
    return lanes;
  }

  private LaneFileMappings mapLaneFiles(LaneDirectory lanes, Counters counters) {
    return resources.add(
        new LaneFileMappings(
            member.laneDirectory(),
            lanes.getControl().getSettings(),
            config.getSeat(index),
            config.getNetworkLaneMask(),
            counters));
  }

  private LaneSeat openLanes(LaneDirectory lanes, LaneFileMappings mappings, String name) {
    return new LaneSeat(
        lanes.getControl(),
        mappings.getRequestAddresses(),
        resources.add(EventFiles.open(member.laneDirectory(), mappings.getEventAddresses())),
        config.getSeat(index),
        mappings.getRingDamage(),
        ResponderFiles.createTrace(config, name));
  }

  /** Starts the threads in the order of the cluster file's CPUs. */
  private void startAgents(
      AgentThreads threads, List<Agent> agents, @Nullable CpuExchange exchange) {
    for (int index = 0; index < agents.size(); index++) {
      IdleStrategy strategy = createIdleStrategy(index);
      threads.start(
          agents.get(index),
          exchange == null ? strategy : exchange.addThread(index, strategy),
          index < member.cpus().size() ? member.cpus().get(index) : CpuAffinity.UNPINNED);
    }
  }

  /**
   * The encoder and replication threads sleep when idle if they have no CPU of their own. Otherwise
   * they yield, so that a task that wakes on their CPU does not wait for the end of a time slice.
   * See journal/finality-admission.md.
   */
  private IdleStrategy createIdleStrategy(int threadIndex) {
    if (threadIndex == 0) {
      return config.idleMode().createIdleStrategy();
    }
    boolean isSpinning = threadIndex < member.cpus().size() && config.idleMode() == IdleMode.SPIN;
    return isSpinning ? YieldingIdleStrategy.INSTANCE : IdleMode.SLEEP.createIdleStrategy();
  }

  /** The timeout starts after the wait for a standby, and after a long order's last progress. */
  private void waitForHandover(SequencerNode node) {
    ReplicationAgent agent = node.getReplicationAgent();
    agent.requestRetirement();
    long timeoutNanos = HANDOVER_TIMEOUTS * config.electionTimeoutNanos();
    long progressNanos = System.nanoTime();
    while (!agent.isRetired() && System.nanoTime() - progressNanos < timeoutNanos) {
      LockSupport.parkNanos(IdleMode.SLEEP_NANOS);
      if (node.getRoundAgent().consumeStopProgress() || agent.isAwaitingStandby()) {
        progressNanos = System.nanoTime();
      }
    }
  }

  /** Hands over once every answered step is final, and then stops. */
  @Override
  public void close() {
    resources.close();
  }
}
