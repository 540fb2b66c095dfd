package dev.novara.replica.feed;

import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.certificate.VoteSigner;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.RevocationList;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import dev.novara.replica.storage.ReplicaDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.NoOpIdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.status.AtomicCounter;

/** The agents of a replica that read final blocks: the applier, the feed server and its workers. */
public final class FeedAgents implements AutoCloseable {
  public static final String CONNECTIONS_COUNTER = "feed_connections";
  public static final String REPLAYS_COUNTER = "feed_replays_total";

  /** Is 1 while the replica refuses the keys of firms and lanes after a restore. */
  public static final String KEYS_UNCONFIRMED_COUNTER = "keys_unconfirmed";

  private static final long APPLIER_SLEEP_NANOS = 500_000;

  private final Network network;
  private final Applier applier;
  private final long snapshotChunkIntervalNanos;
  private final QueryService queries;
  private final List<Replayer> replayers = new ArrayList<>();
  private final FeedServer server;

  /** Creates the agents and starts no thread. It owns {@code network}, which must be listening. */
  public FeedAgents(
      FeedSettings settings,
      VenueSettings venue,
      int replicaIndex,
      ReplicaDirectory directory,
      VoterView voter,
      VoteSigner signer,
      LongFunction<RevocationList> revocationLoader,
      Network network,
      NanoClock clock,
      Counters counters) {
    this.network = network;
    snapshotChunkIntervalNanos = settings.snapshotChunkIntervalNanos();
    applier = new Applier(settings, venue, replicaIndex, directory, clock, counters);
    AtomicCounter keysUnconfirmed = counters.getCounter(KEYS_UNCONFIRMED_COUNTER);
    queries =
        new QueryService(
            directory,
            voter,
            applier,
            signer,
            network::getMemberState,
            () -> keysUnconfirmed.get() != 0,
            clock);
    var keyChecker =
        new KeyChecker(
            directory.getLog(), voter, applier, revocationLoader, clock, keysUnconfirmed);
    var archivePermit = new Semaphore(1);
    for (int index = 0; index < settings.replaySlotCount(); index++) {
      replayers.add(
          new Replayer(settings.replayRingCapacity(), venue, directory, clock, archivePermit));
    }
    var scheduler =
        new ReplayScheduler(
            settings, applier, directory.getLog(), replayers, counters.getCounter(REPLAYS_COUNTER));
    server =
        new FeedServer(
            settings,
            venue,
            network,
            clock,
            directory.getLog(),
            voter,
            queries,
            keyChecker,
            scheduler,
            counters.getCounter(CONNECTIONS_COUNTER));
  }

  /** Creates the feed of the replica that {@code credentials} identify, on its TCP feed port. */
  public static FeedAgents create(
      ClusterConfig config,
      Credentials credentials,
      ReplicaDirectory directory,
      VoterView voter,
      Counters counters,
      UnaryOperator<Network> networkDecorator) {
    int replicaIndex = credentials.getSelf().index();
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    var revocationFile = new RevocationFile(config.keyDirectory());
    var signer = new VoteSigner(keys.getClusterId(), replicaIndex, credentials::getSigningKey);
    Network network = networkDecorator.apply(new TcpNetwork(credentials, TcpSettings.FEED_SERVER));
    try {
      network.listen(config.replicas().get(replicaIndex).getFeedAddress());
      return new FeedAgents(
          FeedSettings.createDefault(config.snapshotIntervalSteps(), config.idleMode()),
          config.venue(),
          replicaIndex,
          directory,
          voter,
          signer,
          _ -> revocationFile.readRevocations(),
          network,
          SystemNanoClock.INSTANCE,
          counters);
    } catch (RuntimeException exception) {
      network.close();
      throw exception;
    }
  }

  public Applier getApplier() {
    return applier;
  }

  /** Returns the agent that encodes and writes the applier's snapshots. */
  public Agent getSnapshotWriteAgent() {
    return applier.getSnapshotWriteAgent();
  }

  /** Returns all agents, for a caller that runs them itself. */
  public List<Agent> getAgents() {
    List<Agent> agents =
        new ArrayList<>(
            List.of(
                applier, getSnapshotWriteAgent(), server, queries, queries.createArchiveAgent()));
    agents.addAll(replayers);
    return agents;
  }

  /** Starts one unpinned thread per agent. They sleep when idle, to leave the CPUs to the voter. */
  public void startThreads(AgentThreads threads) {
    threads.start(applier, new ApplierIdleStrategy(), CpuAffinity.UNPINNED);
    threads.start(
        getSnapshotWriteAgent(),
        new SleepingIdleStrategy(snapshotChunkIntervalNanos),
        CpuAffinity.UNPINNED);
    threads.start(server, NoOpIdleStrategy.INSTANCE, CpuAffinity.UNPINNED);
    threads.start(queries, queries.getSignal(), CpuAffinity.UNPINNED);
    threads.start(queries.createArchiveAgent(), queries.getArchiveSignal(), CpuAffinity.UNPINNED);
    for (Replayer replayer : replayers) {
      threads.start(replayer, replayer.getSignal(), CpuAffinity.UNPINNED);
    }
  }

  /** Releases all resources. The agents must have stopped, and the directory must still be open. */
  @Override
  public void close() {
    network.close();
    server.close();
    replayers.forEach(Replayer::close);
    queries.close();
    applier.close();
  }

  /** Lets the server send the applier's records as soon as that has caught up. */
  private final class ApplierIdleStrategy implements IdleStrategy {
    private boolean hasWorked;

    @Override
    public void idle(int workCount) {
      if (workCount > 0) {
        hasWorked = true;
      } else {
        idle();
      }
    }

    @Override
    public void idle() {
      if (hasWorked) {
        server.signalNewRecords();
        reset();
      }
      LockSupport.parkNanos(APPLIER_SLEEP_NANOS);
    }

    @Override
    public void reset() {
      hasWorked = false;
    }
  }
}
