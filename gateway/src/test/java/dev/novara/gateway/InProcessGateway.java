package dev.novara.gateway;

import dev.novara.gateway.dropcopy.DropCopyServer;
import dev.novara.gateway.model.ModelGateway;
import dev.novara.gateway.model.ModelVenue;
import dev.novara.gateway.transport.FixAcceptor;
import dev.novara.gateway.transport.Passwords;
import dev.novara.gateway.transport.TlsFiles;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.HighResolutionClock;
import org.agrona.concurrent.SleepingIdleStrategy;

/**
 * A gateway with real sockets, on a {@link ModelVenue}. It has a manual clock, so a slow host
 * causes no TestRequest, repeated ResendRequest or timeout of a Logout.
 */
public final class InProcessGateway implements Agent, AutoCloseable {
  private static final String HOST = "127.0.0.1";

  private final ModelVenue venue = new ModelVenue();
  public final CachedNanoClock clock = venue.clock;

  private final ModelGateway gateway =
      new ModelGateway(venue, ModelGateway.createEmptyTables(), new Random(1), false);
  private final Path directory;
  private final AgentThreads threads = new AgentThreads();
  private final Passwords passwords;
  private final FixAcceptor acceptor;
  private volatile boolean hasSequencer = true;
  private int lastFirm;

  public InProcessGateway(Path directory) throws IOException {
    this.directory = directory;
    venue.utcClock = HighResolutionClock::epochMicros;
    passwords = new Passwords(Files.createDirectory(directory.resolve("passwords")));
    acceptor =
        new FixAcceptor(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
            TlsFiles.loadContext(directory, HOST),
            passwords,
            Map.of(0, gateway.agent),
            1,
            new DropCopyServer(_ -> gateway.createLog(), gateway.agent::postTickSizeQuery));
    acceptor.start();
    threads.start(this, new SleepingIdleStrategy(100_000), CpuAffinity.UNPINNED);
  }

  /** Returns a client of a firm that no test has used. */
  public FixClient createClient() throws IOException {
    passwords.createIfMissing(++lastFirm);
    return new FixClient(HOST, acceptor.getPort(), directory, lastFirm);
  }

  /** While it has none, Logons wait. */
  public void setSequencerPresent(boolean isPresent) {
    hasSequencer = isPresent;
  }

  public long getSessionCount() {
    return gateway.counters.getCounter("fix_sessions").get();
  }

  @Override
  public int doWork() {
    venue.hasSequencer = hasSequencer;
    venue.runCycle(Integer.MAX_VALUE);
    gateway.runCycle();
    return 0;
  }

  @Override
  public String roleName() {
    return "model-gateway";
  }

  @Override
  public void close() {
    CloseHelper.closeAll(acceptor, threads);
  }
}
