package dev.novara.replica.feed;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.agrona.concurrent.SystemEpochMicroClock;
import org.agrona.concurrent.SystemNanoClock;

/**
 * Subscribes each firm of a running cluster on this host to its own records, and prints for each
 * second the time from a step's round to its delivery. The arguments are the key directory, the
 * count of firms, the duration in seconds, and the five feed ports.
 */
final class FeedLagBenchmark {
  private static final int THREAD_COUNT = 2;
  private static final int MAX_LAG_MILLIS = 20_000;
  private static final int MIN_BACKLOG_STEPS = 200;
  private static final long IDLE_NANOS = 500_000;

  /** The steps of the current second, by their lag in milliseconds. */
  private static final AtomicLongArray STEP_COUNTS = new AtomicLongArray(MAX_LAG_MILLIS + 1);

  private FeedLagBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    Path keyDirectory = Path.of(arguments[0]);
    List<Principal> firms =
        IntStream.range(0, Integer.parseInt(arguments[1])).mapToObj(Principal::ofFirm).toList();
    List<InetSocketAddress> addresses =
        Arrays.stream(arguments, 3, arguments.length)
            .map(
                port ->
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(port)))
            .toList();
    KeyDirectory keys = KeyDirectory.open(keyDirectory);
    keys.issueKeys(firms.stream().filter(firm -> !Files.exists(keys.getKeyPath(firm))).toList(), 0);
    var subscribers = new ArrayList<Subscriber>();
    firms.parallelStream()
        .map(firm -> new Subscriber(keys, firm, addresses))
        .forEachOrdered(subscribers::add);
    long firstStep;
    try (var queries =
        FeedQueries.create(
            keys.loadCredentials(Principal.OPERATOR), addresses, Duration.ofSeconds(10))) {
      firstStep = queries.getFinalStep(Long.MAX_VALUE) + 1;
    }
    for (int index = 0; index < THREAD_COUNT; index++) {
      int threadIndex = index;
      List<Subscriber> share =
          subscribers.stream().filter(each -> each.firm % THREAD_COUNT == threadIndex).toList();
      Thread.ofPlatform().daemon().start(() -> pollSubscribers(share, firstStep));
    }
    for (int second = 1; second <= Integer.parseInt(arguments[2]); second++) {
      Thread.sleep(Duration.ofSeconds(1));
      printLags(second);
    }
  }

  private static void pollSubscribers(List<Subscriber> subscribers, long firstStep) {
    subscribers.forEach(
        each -> each.client.subscribe(firstStep, FeedFilter.OWN_LANE, FeedClient.ANY_INCARNATION));
    while (true) {
      long stepCount = 0;
      for (Subscriber subscriber : subscribers) {
        // One poll delivers at most 256 KiB, and the busiest firm has a fifth of all records.
        long polledCount;
        do {
          polledCount = subscriber.pollSteps();
          stepCount += polledCount;
        } while (polledCount >= MIN_BACKLOG_STEPS);
      }
      if (stepCount < subscribers.size()) {
        LockSupport.parkNanos(IDLE_NANOS);
      }
    }
  }

  private static void printLags(int second) {
    long[] counts = new long[STEP_COUNTS.length()];
    Arrays.setAll(counts, millis -> STEP_COUNTS.getAndSet(millis, 0));
    Arrays.parallelPrefix(counts, Long::sum);
    long totalCount = counts[MAX_LAG_MILLIS];
    if (totalCount > 0) {
      System.out.printf(
          "second %d: %,d steps; lag in ms: p50 %d, p99 %d, max %d%n",
          second,
          totalCount,
          findLagMillis(counts, (totalCount + 1) / 2),
          findLagMillis(counts, totalCount - totalCount / 100),
          findLagMillis(counts, totalCount));
    }
  }

  private static int findLagMillis(long[] cumulativeCounts, long rank) {
    return IntStream.range(0, cumulativeCounts.length)
        .filter(millis -> cumulativeCounts[millis] >= rank)
        .findFirst()
        .orElseThrow();
  }

  private static final class Subscriber implements FeedListener {
    final int firm;
    final FeedClient client;
    private final SystemEpochMicroClock utcClock = new SystemEpochMicroClock();
    private long stepCount;
    private long oldestMicros;

    Subscriber(KeyDirectory keys, Principal self, List<InetSocketAddress> addresses) {
      firm = self.index();
      client =
          new FeedClient(
              new TcpNetwork(keys.loadCredentials(self), TcpSettings.FEED_CLIENT),
              SystemNanoClock.INSTANCE,
              addresses,
              firm % addresses.size(),
              FeedClient.DEFAULT_TIMEOUT_NANOS,
              this);
    }

    /** Counts all steps of one poll with the lag of the oldest, rounded up. */
    long pollSteps() {
      stepCount = 0;
      client.poll(0);
      if (stepCount > 0) {
        long lagMillis = Math.ceilDiv(utcClock.microTime() - oldestMicros, 1000);
        STEP_COUNTS.addAndGet(Math.clamp(lagMillis, 0, MAX_LAG_MILLIS), stepCount);
      }
      return stepCount;
    }

    @Override
    public void onStep(FeedStep step) {
      if (stepCount++ == 0) {
        oldestMicros = step.getTimeMicros();
      }
    }
  }
}
