package dev.novara.replica.feed;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.Limits;
import dev.novara.protocol.certificate.VoteSigner;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.ForwardingNetwork;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Five replicas' feeds and their clients on loopback TCP, run by one thread on a manual clock. */
abstract class FeedFixture {
  static final long SNAPSHOT_INTERVAL_STEPS = 2000;

  static final int TIMEOUT_CYCLES = 1000;

  static final long CYCLE_NANOS = 100_000;

  private static final Duration TIMEOUT = Duration.ofNanos(TIMEOUT_CYCLES * CYCLE_NANOS);
  private static final int MAX_CYCLE_COUNT = 20_000;
  private static final Map<Principal, Credentials> CREDENTIALS = new HashMap<>();

  static KeyDirectory keys;

  final GeneratedLog log = new GeneratedLog(1);
  final List<ScriptedReplica> replicas = new ArrayList<>();

  private final List<InetSocketAddress> addresses =
      new ArrayList<>(
          Collections.nCopies(
              Limits.REPLICA_COUNT, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
  final CachedNanoClock clock = new CachedNanoClock();
  private final Map<Principal, Credentials> replacementKeys = new HashMap<>();
  private final List<RecordingSubscriber> subscribers = new ArrayList<>();
  private final List<AutoCloseable> resources = new ArrayList<>(List.of(log));

  @BeforeAll
  static void createKeys(@TempDir Path directory) {
    keys = KeyDirectory.create(directory, 1, GeneratedLog.VENUE.laneCount());
    keys.addGatewayKeys(1);
    keys = KeyDirectory.open(directory);
    keys.issueKeys(
        IntStream.range(0, GeneratedLog.VENUE.firmCount()).mapToObj(Principal::ofFirm).toList(), 0);
    CREDENTIALS.clear();
  }

  @BeforeEach
  void startReplicas() {
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      replicas.add(
          new ScriptedReplica(
              index,
              this::openFeedPort,
              VoteSigner.load(keys, index),
              FeedSettings.createSmall(SNAPSHOT_INTERVAL_STEPS, 60_000_000_000L),
              clock));
    }
  }

  @AfterEach
  void stopAll() {
    replicas.forEach(ScriptedReplica::stop);
    CloseHelper.closeAll(resources);
  }

  /** Makes the whole log final on every running replica, without waiting for its appliers. */
  void finalizeLog() {
    replicas.stream()
        .filter(ScriptedReplica::isRunning)
        .forEach(replica -> replica.finalizeBlocks(log));
  }

  /** Makes the whole log final and applied, and lets pending snapshots finish. */
  void applyLog() {
    finalizeLog();
    runUntil(
        () ->
            replicas.stream()
                .filter(ScriptedReplica::isRunning)
                .allMatch(
                    replica ->
                        replica.getCounter(Applier.APPLIED_STEP_COUNTER) == log.getLastStep()));
    runCycles(20);
  }

  /** Makes later clients of {@code holder} in this test use the key of {@code keyStep}. */
  void useReplacementKey(Principal holder, long keyStep) throws IOException {
    Path file = keys.getKeyPath(holder);
    byte[] firstKey = Files.readAllBytes(file);
    keys.issueKeys(List.of(holder), keyStep);
    replacementKeys.put(holder, keys.loadCredentials(holder));
    Files.write(file, firstKey);
  }

  /** Subscribes at replica 0. */
  RecordingSubscriber subscribe(Principal self, long fromStep, FeedFilter filter) {
    var subscriber = new RecordingSubscriber();
    subscriber.client = openClient(self, subscriber);
    subscriber.client.subscribe(fromStep, filter);
    subscribers.add(subscriber);
    return subscriber;
  }

  /** Returns a client of replica 0 that the caller polls. */
  FeedClient openClient(Principal self, FeedListener listener) {
    return openClient(createNetwork(self), listener);
  }

  FeedClient openClient(Network network, FeedListener listener) {
    return new FeedClient(network, clock, addresses, 0, TIMEOUT.toNanos(), listener);
  }

  /** Returns a client of replica 0 that runs the replicas whenever it waits. */
  FeedClient openWaitingClient(Principal self, FeedListener listener) {
    var network =
        new ForwardingNetwork(createNetwork(self)) {
          @Override
          public int poll(Handler handler, long timeoutNanos) {
            long endNanos = clock.nanoTime() + timeoutNanos;
            int workCount = super.poll(handler, 0);
            while (workCount == 0 && clock.nanoTime() < endNanos) {
              runCycles(1);
              workCount = super.poll(handler, 0);
            }
            return workCount;
          }
        };
    return openClient(network, listener);
  }

  FeedQueries openQueries(Principal self) {
    return openQueries(self, () -> runCycles(1));
  }

  /** {@code waitAction} runs whenever a query waits. */
  FeedQueries openQueries(Principal self, Runnable waitAction) {
    var network = new NonWaitingNetwork(createNetwork(self), waitAction);
    return new FeedQueries(network, clock, addresses, TIMEOUT);
  }

  Network createNetwork(Principal self) {
    var network =
        new TcpNetwork(
            replacementKeys.getOrDefault(self, getCredentials(self)), TcpSettings.FEED_CLIENT);
    resources.add(network);
    return network;
  }

  void runUntilComplete(RecordingSubscriber subscriber) {
    runUntil(() -> subscriber.progressStep == log.getLastStep());
  }

  void runUntil(BooleanSupplier condition) {
    for (int cycle = 0; !condition.getAsBoolean(); cycle++) {
      if (cycle == MAX_CYCLE_COUNT) {
        throw new AssertionError("the condition is false after " + cycle + " duty cycles");
      }
      runCycles(1);
    }
  }

  void runCycles(int cycleCount) {
    for (int cycle = 0; cycle < cycleCount; cycle++) {
      clock.advance(CYCLE_NANOS);
      replicas.forEach(ScriptedReplica::runDutyCycle);
      for (RecordingSubscriber subscriber : subscribers) {
        if (!subscriber.isPaused) {
          subscriber.client.poll(0);
        }
      }
    }
  }

  /** A restarted replica gets its former port. */
  private Network openFeedPort(int replicaIndex) {
    var network =
        new TcpNetwork(getCredentials(Principal.ofReplica(replicaIndex)), TcpSettings.FEED_SERVER);
    network.listen(addresses.get(replicaIndex));
    addresses.set(replicaIndex, network.getListenAddress());
    return new NonWaitingNetwork(network, () -> {});
  }

  private static Credentials getCredentials(Principal self) {
    return CREDENTIALS.computeIfAbsent(self, keys::loadCredentials);
  }
}
