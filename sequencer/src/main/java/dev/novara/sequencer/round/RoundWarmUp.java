package dev.novara.sequencer.round;

import com.sun.management.ThreadMXBean;
import dev.novara.book.BookWarmUp;
import dev.novara.book.OrderBook;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneSettings;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;

/**
 * Compiles the serving path before a process serves, by running it on scratch lanes and a scratch
 * book.
 */
public final class RoundWarmUp {
  public static final VenueSettings VENUE = new VenueSettings(49, 300, 100_000);

  /** Wide enough that interpreted code completes its rounds. */
  private static final int BOUND_NANOS = 20_000_000;

  private static final long MAX_AGE_NANOS = 10_000_000;
  private static final int ROUNDS_PER_PASS = 4000;
  private static final int MIN_PASS_COUNT = 6;
  private static final int MAX_PASS_COUNT = 40;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final NanoClock clock = SystemNanoClock.INSTANCE;
  private final WarmUpFlow flow = new WarmUpFlow(VENUE);

  private RoundWarmUp() {}

  /**
   * Runs rounds until the compiler is idle, which takes about a second.
   *
   * @param consumer receives the steps and events, to warm up the code that follows the queue
   */
  public static void run(BiConsumer<StepBatch, EventBatch> consumer) {
    new RoundWarmUp().runRounds(consumer);
  }

  /** Runs a guard on a scratch control block until the compiler is idle. */
  static void runGuard() {
    NanoClock clock = SystemNanoClock.INSTANCE;
    var settings = new LaneSettings(new VenueSettings(1, 1, 1), 1, LaneSettings.MIN_BOUND_NANOS, 1);
    try (var lanes = new ScratchLanes(settings, clock.nanoTime())) {
      Guard[] guards = new Guard[2];
      for (int index = 0; index < guards.length; index++) {
        guards[index] = new Guard(lanes.getControl(), 0, clock, Counters.createInMemory(), null);
      }
      guards[0].enableForecast(new FreezeForecast(lanes.getControl(), 0));
      var random = new SplittableRandom(1);
      repeatUntilCompiled(
          () -> {
            var forecast = new FreezeForecast(lanes.getControl(), 0);
            for (long tick = 0; tick < 2 * ROUNDS_PER_PASS; tick++) {
              long startNanos = tick * 1_000_000 + (tick % 4 == 0 ? 0 : random.nextInt(900_000));
              for (int offsetNanos = 0; offsetNanos < 20_000; offsetNanos += 1500) {
                forecast.recordClockRead(startNanos + offsetNanos);
              }
            }
            for (int count = 0; count < 200 * ROUNDS_PER_PASS; count++) {
              guards[count % guards.length].doWork();
            }
            return true;
          });
    }
  }

  /** {@code pass} returns false if it has seen code that is not compiled. */
  private static void repeatUntilCompiled(BooleanSupplier pass) {
    var compiler = ManagementFactory.getCompilationMXBean();
    int idlePassCount = 0;
    for (int count = 0;
        count < MAX_PASS_COUNT && (count < MIN_PASS_COUNT || idlePassCount < 3);
        count++) {
      long compilationMillis = compiler.getTotalCompilationTime();
      idlePassCount =
          pass.getAsBoolean() && compiler.getTotalCompilationTime() == compilationMillis
              ? idlePassCount + 1
              : 0;
    }
  }

  private void runRounds(BiConsumer<StepBatch, EventBatch> consumer) {
    try (var book = new OrderBook(VENUE);
        var bookWarmUp = new BookWarmUp();
        var lanes =
            new ScratchLanes(
                new LaneSettings(VENUE, 1, BOUND_NANOS, BOUND_NANOS), clock.nanoTime())) {
      var queue = new StepQueue(StepQueue.DEFAULT_CAPACITY);
      var gate = new AdmissionGate();
      var engine =
          new RoundEngine(
              lanes.getControl(),
              lanes.getLaneAddresses(),
              0,
              book,
              queue,
              gate,
              clock,
              Counters.createInMemory(),
              null);
      var steps = new StepBatch(OrderBook.MAX_STEPS_PER_ROUND);
      var events = new EventBatch(OrderBook.MAX_STEPS_PER_ROUND);
      var rival = new DecisionWriter(lanes.getControl(), clock, Counters.createInMemory(), null);

      engine.activate(1);
      repeatUntilCompiled(
          () -> {
            bookWarmUp.runPass();
            long allocatedBytes = 0;
            for (int round = 0; round < ROUNDS_PER_PASS; round++) {
              engine.setWarmingVectors(VectorSwitch.IS_SUPPORTED && round % 8 != 7);
              gate.setStepLimit(book.getLastStep() + (round % 2 == 0 ? 36 : 64));
              gate.setAgeLimit(
                  book.getLastStep() - round % 3, round % 100 == 0 ? 0 : MAX_AGE_NANOS);
              flow.enqueueRound(lanes, round, clock.nanoTime());
              if (round % 10 == 5) {
                flow.requestVenueStep(engine);
                engine.doWork();
              }
              if (round % 50 == 0) {
                rival.reload();
                rival.tryCommit(rival.getWord(), 0, Long.MIN_VALUE, clock.nanoTime());
              }
              allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
              do {
                engine.doWork();
              } while (book.isPending());
              engine.doWork();
              allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
              flow.readResponses();
              while (queue.drain(steps, events) > 0) {
                consumer.accept(steps, events);
                steps.setCount(0);
                events.setCount(0);
              }
            }
            if (VectorSwitch.IS_SUPPORTED && allocatedBytes == 0) {
              VectorSwitch.turnOn();
            }
            return allocatedBytes == 0;
          });
    }
  }
}
