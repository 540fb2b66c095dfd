package dev.novara.gateway.binary;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.launch.CounterNames;
import dev.novara.gateway.link.RelayFirmLink;
import dev.novara.gateway.link.ShardPort;
import dev.novara.gateway.link.ShardRouter;
import dev.novara.gateway.log.LogFollower;
import dev.novara.gateway.log.ReplicaLagMonitor;
import dev.novara.gateway.log.ReplicaQueries;
import dev.novara.gateway.transport.SharedFiles;
import dev.novara.gateway.transport.TlsFiles;
import dev.novara.platform.file.SocketInputAge;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ingress.IngressShards;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import dev.novara.protocol.runtime.IdleMode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NoOpIdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.agrona.concurrent.SystemEpochClock;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/** Starts the threads that serve the binary protocol. */
public final class BinaryGateway implements AutoCloseable {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);
  private static final long FOLLOWER_SLEEP_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  /** In a spinning cluster, a shard's thread sleeps only after this long without a request. */
  private static final long SPIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final @Nullable BinaryAcceptor acceptor;
  private final ShardRouter router;
  private final List<ShardPort> ports;

  private BinaryGateway(
      @Nullable BinaryAcceptor acceptor, ShardRouter router, List<ShardPort> ports) {
    this.acceptor = acceptor;
    this.router = router;
    this.ports = ports;
  }

  /**
   * Returns a link for one other thread. Any thread can call {@code wakeUp} when the link has work.
   */
  public RelayFirmLink createFirmLink(Runnable wakeUp) {
    return new RelayFirmLink(router, ports, wakeUp);
  }

  /** Closes the listening port. */
  @Override
  public void close() {
    CloseHelper.close(acceptor);
  }

  /** The caller closes the result before {@code threads}. */
  public static BinaryGateway start(
      ClusterConfig config,
      int index,
      Credentials credentials,
      Counters counters,
      AgentThreads threads)
      throws IOException {
    ClusterConfig.Gateway gateway = config.gateways().get(index);
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    IngressShards shards = IngressShards.from(config);
    var router = new ShardRouter(shards);
    SharedFiles files = SharedFiles.load(config, index);
    BinaryAcceptor acceptor =
        gateway.binaryPort() == 0
            ? null
            : new BinaryAcceptor(
                new InetSocketAddress(gateway.host(), gateway.binaryPort()),
                files.tlsContext(),
                files.passwords(),
                firm -> shards.findShard(firm) != IngressShards.NO_SHARD,
                keys.getClusterId(),
                config.finalityBoundNanos());
    Supplier<FeedQueries> queryFactory =
        () -> FeedQueries.create(credentials, config.getFeedAddresses(), QUERY_TIMEOUT);
    // An order query can be large, so no bind waits behind one.
    var orderQueries = new ReplicaQueries(queryFactory, "order-queries");
    var follower =
        new LogFollower(
            listener ->
                FeedClient.create(credentials, config.getFeedAddresses(), listener)
                    .selectLanes(shards.laneMask()),
            new ReplicaQueries(queryFactory, "replay-queries")::findFirstOrderStep,
            () -> acceptor != null && acceptor.hasLogins(),
            ReplicaLagMonitor.start(config, credentials, threads),
            SystemNanoClock.INSTANCE);
    var health =
        new GatewayHealth(
            counters, TlsFiles.readExpiry(files.certificateFile()), SystemEpochClock.INSTANCE);
    SocketInputAge.linkDowncall();
    List<ShardAgent> agents = new ArrayList<>();
    for (int shard = 0; shard < shards.shardCount(); shard++) {
      var network = new TcpNetwork(credentials, TcpSettings.INGRESS);
      network.listen(gateway.getIngressAddress(shard));
      agents.add(
          new ShardAgent(
              shard,
              router,
              network,
              IngressTiming.from(config),
              gateway.tickSize(),
              follower,
              orderQueries,
              config.idleMode() == IdleMode.SPIN ? SPIN_NANOS : 0,
              counters.getCounter("binary_sessions"),
              counters.getCounter(CounterNames.GATEWAY_CYCLES),
              health));
    }
    agents.forEach(agent -> agent.getPort().monitorIncarnation(orderQueries::findIncarnation));
    threads.start(follower, new SleepingIdleStrategy(FOLLOWER_SLEEP_NANOS), CpuAffinity.UNPINNED);
    agents.forEach(agent -> threads.start(agent, NoOpIdleStrategy.INSTANCE, CpuAffinity.UNPINNED));
    if (acceptor != null) {
      acceptor.start(login -> agents.get(router.findShard(login.firm)).addLogin(login));
    }
    return new BinaryGateway(acceptor, router, agents.stream().map(ShardAgent::getPort).toList());
  }
}
