package dev.novara.cli.client;

import static dev.novara.cli.CommandResult.runProcess;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.platform.process.Counters;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.lane.SlotChecksum;
import dev.novara.protocol.runtime.MappedFile;
import dev.novara.sequencer.publish.EventPublisher;
import dev.novara.sequencer.publish.FinalityPublisher;
import dev.novara.sequencer.publish.RingDamage;
import dev.novara.sequencer.round.Guard;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The events of novara_lane.h, on a lane directory whose sequencers the test plays. */
final class CLibraryTest {
  private static final String NOT_READY = "no response or event is ready";
  private static final String LOST =
      "no ring of this host holds the next events: read them from the feed";
  private static final int OTHER_HOST = -1;
  private static final int RESPONSE_BOUND_NANOS = 1_000_000_000;
  private static final LaneSettings SETTINGS =
      new LaneSettings(new VenueSettings(1, 1, 16), 2, RESPONSE_BOUND_NANOS, 10_000_000, 16);

  @TempDir static Path buildDirectory;
  @TempDir Path root;
  private Path lanes;
  private LaneDirectory responder;
  private MappedFile eventFile;
  private EventFiles files;
  private FinalityPublisher finality;
  private EventPublisher publisher;
  private EpochHistory history = EpochHistory.EMPTY;
  private Process driver;
  private BufferedReader driverOutput;

  @BeforeAll
  static void compileDriver() throws IOException {
    Path source = buildDirectory.resolve("driver.c");
    try (InputStream input = CLibraryTest.class.getResourceAsStream("/c-client/driver.c")) {
      Files.copy(input, source);
    }
    String include = "-I" + Path.of(System.getProperty("novara.home"), "examples/c-client");
    String program = buildDirectory.resolve("driver").toString();
    runProcess(
            new ProcessBuilder(
                "cc", "-std=c11", "-O2", "-Wall", include, "-o", program, source.toString()))
        .assertSuccess();
  }

  @BeforeEach
  void createLaneDirectory() {
    lanes = root.resolve("lanes");
    LaneDirectory.prepare(lanes, SETTINGS);
    responder = LaneDirectory.openAsResponder(lanes);
    eventFile = MappedFile.open(LaneDirectory.getLanePath(lanes, 0, "events"), true);
    files = EventFiles.open(lanes, new long[] {eventFile.getAddress()});
    finality = new FinalityPublisher(files, 0);
  }

  @AfterEach
  void stopDriver() throws InterruptedException {
    driver.destroy();
    driver.waitFor();
    CloseHelper.closeAll(files, eventFile, responder);
  }

  @Test
  void reportsTheStepsThatAnotherHostHasServed() throws IOException {
    startEpoch(0, 1);
    startDriver();
    publishEvents(1, 1);
    startEpoch(OTHER_HOST, 2);
    startEpoch(0, 3);
    publishEvents(3, 3);
    assertThat(readEvents()).containsExactly("1:1", LOST);
    assertThat(readEvents()).containsExactly(LOST);
  }

  @Test
  void passesAnEpochOfAnotherHostThatHasNoSteps() throws IOException {
    startEpoch(0, 1);
    startDriver();
    publishEvents(1, 1);
    startEpoch(OTHER_HOST, 2);
    assertThat(readEvents()).containsExactly("1:1", NOT_READY);
    startEpoch(0, 2);
    publishEvents(2, 2);
    assertThat(readEvents()).containsExactly("3:2", NOT_READY);
  }

  @Test
  void deliversTheEpochsOfTwoSeatsInOrderWithoutTheirRevokedEvents() throws IOException {
    startEpoch(1, 1);
    startDriver();
    publishEvents(1, 3);
    startEpoch(0, 3);
    publishEvents(3, 4);
    assertThat(readEvents()).containsExactly("1:1", "1:2", "2:3", "2:4", NOT_READY);
  }

  @Test
  void ignoresTheEpochsThatAStartingSequencerPublishesBeforeThePresent() throws IOException {
    startDriver();
    history = history.withEntry(new EpochHistory.Entry(1, 1, 1, 0));
    finality.publish(5, history);
    assertThat(readEvents()).containsExactly(NOT_READY);
    startEpoch(0, 8);
    publishEvents(8, 9);
    finality.publish(9, history);
    assertThat(readEvents()).containsExactly("2:8", "2:9", NOT_READY);
  }

  @Test
  void ignoresTheDamagedRingOfAStandby() throws IOException {
    startEpoch(1, 1);
    new RingDamage(files.getFinalityRecord(0)).markDamaged(0);
    startDriver();
    publishEvents(1, 1);
    finality.publish(1, history);
    assertThat(readEvents()).containsExactly("1:1", NOT_READY);
  }

  @Test
  void reportsTheDamagedRingOfTheActiveSeat() throws IOException {
    startEpoch(1, 1);
    startDriver();
    publishEvents(1, 1);
    new RingDamage(files.getFinalityRecord(1)).markDamaged(0);
    finality.publish(1, history);
    assertThat(readEvents()).containsExactly(LOST);
  }

  @Test
  void reportsALappedRing() throws IOException {
    startEpoch(0, 1);
    startDriver();
    publishEvents(1, EventSettings.DEFAULT_RING_CAPACITY);
    finality.publish(1, history);
    assertThat(readEvents()).containsExactly(LOST);
  }

  @Test
  void holdsAnEventUntilTheEarlierRequestsAreAnswered() throws IOException {
    startEpoch(0, 1);
    startDriver();
    var clock = new CachedNanoClock();
    var guard = new Guard(responder.getControl(), 0, clock, Counters.createInMemory(), null);
    enqueueRequest(guard, clock);
    publishEvents(1, 2);
    assertThat(readEvents()).containsExactly(NOT_READY);

    while (!callLibrary("response").equals("success")) {
      clock.update(System.nanoTime());
      guard.doWork();
    }
    enqueueRequest(guard, clock);
    assertThat(readEvents()).containsExactly("1:1", "1:2", NOT_READY);
  }

  @Test
  void responseOfADeposedSeatAfterOneOfItsSuccessorIsBusy() throws IOException {
    startEpoch(0, 1);
    startDriver();
    var clock = new CachedNanoClock();
    var guard = new Guard(responder.getControl(), 0, clock, Counters.createInMemory(), null);
    long ringAddress = responder.mapLane(0) + LaneLayout.getRingOffset(SETTINGS, 0);
    for (int sequence = 0; sequence < 2; sequence++) {
      enqueueRequest(guard, clock);
      long slot = ringAddress + LaneLayout.getSlotOffset(SETTINGS, sequence);
      long response = LaneLayout.packResponse(2 - sequence, sequence, 1);
      SharedMemory.DIRECT.putLong(slot + LaneLayout.DETAIL_OFFSET, 0);
      SharedMemory.DIRECT.putLong(
          slot + LaneLayout.STEP_OFFSET, SlotChecksum.convertStep(1, response, 0));
      SharedMemory.DIRECT.putLong(slot + LaneLayout.RESPONSE_OFFSET, response);
    }

    List<String> answers = new ArrayList<>();
    while (answers.size() < 2) {
      clock.update(System.nanoTime());
      guard.doWork();
      answers.add(callLibrary("epoch"));
      answers.remove(NOT_READY);
    }

    assertThat(answers).containsExactly("2", "0");
  }

  @Test
  void reportsADirectoryThatWasCreatedAgain() throws IOException {
    startEpoch(0, 1);
    // An earlier boot with a longer uptime has left this heartbeat.
    finality.publishHeartbeat(System.nanoTime() + 1000L * RESPONSE_BOUND_NANOS, true);
    startDriver();
    assertThat(readEvents()).containsExactly(NOT_READY);
    IoUtil.delete(lanes.toFile(), false);
    LaneDirectory.prepare(lanes, SETTINGS);
    assertThat(callLibrary("event")).contains("open the lane again");
  }

  @Test
  void showsARefusedOfferInTheSessionRecord() throws IOException {
    startDriver();
    // No responder moves the cutoff, so it becomes too old.
    while (!callLibrary("offer").equals("the lane accepts no request now")) {
      driver.destroy();
      driver.onExit().join();
      startDriver();
    }
    assertThat(files.getSessionRecord(0).getSendAttemptWord()).isNotZero();
  }

  /** The cutoff stays recent enough for an offer, and too old to answer it. */
  private void enqueueRequest(Guard guard, CachedNanoClock clock) throws IOException {
    do {
      clock.update(System.nanoTime() - RESPONSE_BOUND_NANOS / 10);
      guard.doWork();
    } while (!callLibrary("offer").equals("success"));
  }

  /** Starts the next epoch on {@code seat}, and makes the steps before it final. */
  private void startEpoch(int seat, long firstStep) {
    int epoch = history.getLastEpoch() + 1;
    history = history.withEntry(new EpochHistory.Entry(epoch, firstStep, epoch, 0));
    if (seat != OTHER_HOST) {
      publisher = new EventPublisher(files, seat);
      publisher.startEpoch(epoch, firstStep);
    }
    finality.publish(firstStep - 1, history);
    finality.publishHeartbeat(System.nanoTime(), true);
  }

  private void publishEvents(long firstStep, long lastStep) {
    var events = new EventBatch((int) (lastStep - firstStep + 1));
    for (long step = firstStep; step <= lastStep; step++) {
      events.add(EventBatch.CANCEL, step, 0, 0, 0, step, 0, 100, 1);
    }
    publisher.publish(events);
  }

  private void startDriver() throws IOException {
    driver =
        new ProcessBuilder(buildDirectory.resolve("driver").toString(), lanes.toString()).start();
    driverOutput = driver.inputReader(UTF_8);
    assertThat(driverOutput.readLine()).isEqualTo("success");
  }

  private String callLibrary(String command) throws IOException {
    driver.getOutputStream().write((command + "\n").getBytes(UTF_8));
    driver.getOutputStream().flush();
    return driverOutput.readLine();
  }

  /** Returns the epoch and step of each event, and then the status that ended them. */
  private List<String> readEvents() throws IOException {
    List<String> lines = new ArrayList<>();
    do {
      lines.add(callLibrary("event"));
    } while (lines.getLast().matches("\\d+:\\d+"));
    return lines;
  }
}
