package dev.novara.gateway;

import dev.novara.gateway.lane.LaneAgent;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.transport.FixAcceptor;
import dev.novara.gateway.transport.Passwords;
import dev.novara.gateway.transport.TlsFiles;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.NoOpIdleStrategy;
import org.agrona.concurrent.SleepingMillisIdleStrategy;

/**
 * A gateway for lane 0 of a running cluster. Its sessions have a manual clock, so a slow host
 * causes no TestRequest, repeated ResendRequest or timeout of a Logout.
 */
public final class InProcessGateway implements AutoCloseable {
  private static final String HOST = "127.0.0.1";

  public final CachedNanoClock clock = new CachedNanoClock();

  private final GatewayCluster venue;
  private final Path directory;
  private final Counters counters = Counters.createInMemory();
  private final AgentThreads threads = new AgentThreads();
  private final Passwords passwords;
  private final FixAcceptor acceptor;

  /** Other tests use the lane's first firms. */
  private int lastFirm = 30;

  public InProcessGateway(GatewayCluster venue, Path directory) throws IOException {
    this.venue = venue;
    this.directory = directory;
    var store =
        new Store(
            Files.createDirectory(directory.resolve("store")),
            1,
            directory.resolve("disk-marker"),
            directory.resolve("memory-marker"));
    var lanes = new LaneAgent();
    var sessions = new SessionAgent(venue.config, createConfig(0), store, lanes, counters, clock);
    passwords = new Passwords(Files.createDirectory(directory.resolve("passwords")));
    acceptor =
        new FixAcceptor(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
            TlsFiles.loadContext(directory, HOST),
            passwords,
            sessions);
    threads.start(sessions, NoOpIdleStrategy.INSTANCE, CpuAffinity.UNPINNED);
    threads.start(lanes, new SleepingMillisIdleStrategy(), CpuAffinity.UNPINNED);
  }

  /** Returns a client of a firm that no test has used. */
  public FixClient createClient() throws IOException {
    lastFirm += venue.config.venue().laneCount();
    return createClient(lastFirm);
  }

  FixClient createClient(int firm) throws IOException {
    passwords.createIfMissing(firm);
    return new FixClient(createConfig(acceptor.getPort()), firm);
  }

  public long getSessionCount() {
    return counters.getCounter("fix_sessions").get();
  }

  @Override
  public void close() {
    CloseHelper.closeAll(acceptor, threads);
  }

  private ClusterConfig.Gateway createConfig(int port) {
    Path laneDirectory = venue.config.gateways().getFirst().laneDirectory();
    return new ClusterConfig.Gateway(
        HOST, port, directory, laneDirectory, List.of(0), "NOVARA", "", BigDecimal.ONE, List.of());
  }
}
