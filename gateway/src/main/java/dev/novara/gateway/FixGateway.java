package dev.novara.gateway;

import dev.novara.client.feed.FeedQueries;
import dev.novara.gateway.cache.CacheDirectory;
import dev.novara.gateway.cache.LaneCache;
import dev.novara.gateway.dropcopy.DropCopyServer;
import dev.novara.gateway.link.FirmLink;
import dev.novara.gateway.link.RelayFirmLink;
import dev.novara.gateway.log.FinalLog;
import dev.novara.gateway.log.ReplicaLagMonitor;
import dev.novara.gateway.log.ReplicaLog;
import dev.novara.gateway.log.ReplicaQueries;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.owner.SessionAgent;
import dev.novara.gateway.owner.SessionContext;
import dev.novara.gateway.transport.FixAcceptor;
import dev.novara.gateway.transport.SharedFiles;
import dev.novara.gateway.warmup.GatewayWarmUp;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.ingress.GatewayFault;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.runtime.IdleMode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.agrona.CloseHelper;
import org.agrona.concurrent.HighResolutionClock;
import org.agrona.concurrent.NoOpIdleStrategy;
import org.agrona.concurrent.SleepingMillisIdleStrategy;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.status.AtomicCounter;

/** Starts the threads that serve FIX. */
final class FixGateway implements AutoCloseable {
  /** Each has a subscription to a replica. */
  private static final int MAX_THREAD_COUNT = 8;

  private static final int CPUS_PER_THREAD = 2;
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);

  private final ClusterConfig config;
  private final ClusterConfig.Gateway gateway;
  private final CacheDirectory cache;
  private final AgentThreads threads = new AgentThreads();
  private final Map<Integer, SessionAgent> agentsByLane = new HashMap<>();
  private final FixAcceptor acceptor;
  private final AtomicCounter behindLaneCount;

  /** Belongs to the thread of the import. */
  private boolean isAccepting;

  /** {@code linkFactory} takes what wakes the thread that polls the link. */
  FixGateway(
      ClusterConfig config,
      int index,
      Credentials credentials,
      Function<Runnable, RelayFirmLink> linkFactory,
      Counters counters,
      boolean acceptsDataLoss)
      throws IOException {
    this.config = config;
    gateway = config.gateways().get(index);
    behindLaneCount = counters.getCounter(GatewayFault.BEHIND.getCounterName());
    cache = new CacheDirectory(gateway.directory().resolve("cache"));
    var dataLossOption = new DataLossOption(gateway.directory(), acceptsDataLoss);
    Map<SessionAgent, RelayFirmLink> linksByAgent = new HashMap<>();
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    var queries =
        new ReplicaQueries(
            () -> FeedQueries.create(credentials, config.getFeedAddresses(), QUERY_TIMEOUT),
            "fix-queries");
    var lagMonitor = ReplicaLagMonitor.start(config, credentials, threads);
    int laneCount = config.venue().laneCount();
    for (List<Integer> lanes : divideLanes()) {
      long laneMask = lanes.stream().mapToLong(lane -> 1L << lane).sum();
      Executor writer =
          Executors.newSingleThreadExecutor(
              Thread.ofPlatform().name("fix-cache").daemon().factory());
      var agent = new AtomicReference<SessionAgent>();
      RelayFirmLink link = linkFactory.apply(() -> Objects.requireNonNull(agent.get()).wakeUp());
      SessionContext context =
          createContext(
              link,
              new ReplicaLog(
                  credentials,
                  config.getFeedAddresses(),
                  laneMask,
                  FeedFilter.GATEWAY,
                  queries,
                  lagMonitor),
              counters);
      List<LaneCache> caches =
          lanes.stream()
              .map(
                  lane ->
                      new LaneCache(
                          lane, laneCount, cache.openTable(keys.getClusterId(), lane), writer))
              .toList();
      agent.set(new SessionAgent(context, caches, laneCount, dataLossOption.isValid()));
      linksByAgent.put(agent.get(), link);
      lanes.forEach(lane -> agentsByLane.put(lane, agent.get()));
    }
    SharedFiles files = SharedFiles.load(config, index);
    acceptor =
        new FixAcceptor(
            new InetSocketAddress(gateway.host(), gateway.port()),
            files.tlsContext(),
            files.passwords(),
            agentsByLane,
            laneCount,
            new DropCopyServer(
                firm ->
                    new ReplicaLog(
                        credentials,
                        config.getFeedAddresses(),
                        1L << config.venue().getLane(firm),
                        FeedFilter.OWN_LANE,
                        queries,
                        lagMonitor),
                (firm, minStep) -> getAgent(firm).postTickSizeQuery(firm, minStep)));
    var unused =
        CompletableFuture.allOf(
                linksByAgent.keySet().stream()
                    .map(SessionAgent::getFirstCatchUp)
                    .toArray(CompletableFuture<?>[]::new))
            .thenRun(dataLossOption::markUsed);
    startSessionThreads(linksByAgent, counters.getCounter(GatewayFault.BLOCKED.getCounterName()));
    if (config.idleMode() == IdleMode.SPIN) {
      Thread.ofPlatform()
          .name("gateway-warm-up")
          .daemon()
          .start(() -> GatewayWarmUp.runWarmUp(files, gateway.directory()));
    }
    if (!ImportAgent.needsImport(ImportAgent.getStoreDirectory(gateway))) {
      acceptor.start();
      return;
    }
    behindLaneCount.getAndAdd(agentsByLane.size());
    var log =
        new ReplicaLog(
            credentials,
            config.getFeedAddresses(),
            config.getNetworkLaneMask(),
            FeedFilter.GATEWAY,
            queries,
            lagMonitor);
    SessionContext context = createContext(linkFactory.apply(log::wakeUp), log, counters);
    threads.start(
        new ImportAgent(config, index, context, queries, this::updateImport),
        NoOpIdleStrategy.INSTANCE,
        CpuAffinity.UNPINNED);
  }

  /** Logs the firms out, for which the links must still run. */
  @Override
  public void close() {
    CloseHelper.closeAll(acceptor, threads, cache);
  }

  private void startSessionThreads(
      Map<SessionAgent, RelayFirmLink> linksByAgent, AtomicCounter blockedCount) {
    List<SessionWatchdog.WatchedThread> watchedThreads = new ArrayList<>();
    linksByAgent.forEach(
        (agent, link) -> {
          threads.start(agent, NoOpIdleStrategy.INSTANCE, CpuAffinity.UNPINNED);
          watchedThreads.add(
              new SessionWatchdog.WatchedThread(
                  agent::getTimerCount,
                  () -> {
                    blockedCount.increment();
                    acceptor.suspendHandler(agent);
                    link.releaseBindings();
                  },
                  () -> {
                    blockedCount.decrement();
                    acceptor.resumeHandler(agent);
                  }));
        });
    threads.start(
        new SessionWatchdog(watchedThreads),
        new SleepingMillisIdleStrategy(SessionWatchdog.CHECK_INTERVAL.toMillis()),
        CpuAffinity.UNPINNED);
  }

  private SessionAgent getAgent(int firm) {
    return Objects.requireNonNull(agentsByLane.get(config.venue().getLane(firm)));
  }

  private SessionContext createContext(FirmLink link, FinalLog log, Counters counters) {
    return new SessionContext(
        link,
        log,
        new Instrument(gateway.symbol(), gateway.currency(), gateway.tickSize()),
        config.finalityBoundNanos(),
        SystemNanoClock.INSTANCE,
        HighResolutionClock::epochMicros,
        new SecureRandom()::nextLong,
        counters);
  }

  /** The firms' cancels on disconnect and expiries must not wait for their Logons. */
  private void updateImport(Set<Integer> importedFirms, Set<Integer> waitingFirms) {
    Set.copyOf(agentsByLane.values()).forEach(agent -> agent.postUnimportedFirms(waitingFirms));
    for (int firm : importedFirms) {
      getAgent(firm).postRecovery(firm);
    }
    if (!isAccepting) {
      isAccepting = true;
      behindLaneCount.getAndAdd(-agentsByLane.size());
      acceptor.start();
    }
  }

  /** Returns the lanes of each session thread. */
  private Collection<List<Integer>> divideLanes() {
    List<Integer> lanes = config.listNetworkLanes();
    int threadCount =
        Math.clamp(
            Runtime.getRuntime().availableProcessors() / CPUS_PER_THREAD, 1, MAX_THREAD_COUNT);
    return lanes.stream()
        .collect(Collectors.groupingBy(lane -> lanes.indexOf(lane) % threadCount))
        .values();
  }
}
