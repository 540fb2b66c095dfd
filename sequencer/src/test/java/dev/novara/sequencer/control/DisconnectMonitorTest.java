package dev.novara.sequencer.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.consensus.messages.PollReport;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.DueCancels;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SessionRecord;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.sequencer.round.RegistrationGate;
import java.lang.foreign.Arena;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class DisconnectMonitorTest {
  private static final VenueSettings VENUE = new VenueSettings(1, 2, 10);

  @AutoClose private final Arena controlArena = Arena.ofConfined();
  private final DueCancels dueCancels =
      new DueCancels(
          SharedMemory.DIRECT, controlArena.allocate(DueCancels.SIZE_BYTES, Long.BYTES).address());
  private int readCount;

  @Test
  void scanAfterAFirmWasAddedReadsOnlyTheFirmsThatExist() {
    var memory =
        new SharedMemory() {
          @Override
          public long getLongAcquire(long address) {
            readCount++;
            return super.getLongAcquire(address);
          }
        };
    try (var arena = Arena.ofConfined();
        var book = new OrderBook(VENUE)) {
      var control = ControlStep.create(ControlKind.ADD_FIRM, 2);
      book.apply(control.getHeader(), 0, control.value(), control.getPriceQuantity());
      book.commit();
      var monitor =
          new DisconnectMonitor(
              EventFiles.allocate(arena, new EventSettings(1, 1, 64, 8)).withMemory(memory),
              dueCancels,
              new LaneSettings(VENUE, 1, 5000, 10_000_000),
              book.getControls(),
              new RegistrationGate(),
              new ControlSubmitter(book.getControls(), _ -> false),
              null,
              Counters.createInMemory());

      monitor.poll(10_000_000, 0, 1);

      assertThat(book.getControls().getFirmCount()).isEqualTo(3);
      assertThat(readCount).isBetween(3, 20);
    }
  }

  /** If epoch 2 starts at step 1, another sequencer's registration has replaced the own one. */
  @ParameterizedTest
  @CsvSource({"2, 200", "1, 302"})
  void registrationThatIsFinalAfterItsEpochRestartsTheTimeoutOnlyIfForeign(
      long secondEpochFirstStep, long expectedCancelMillis) {
    try (var arena = Arena.ofConfined();
        var book = new OrderBook(VENUE)) {
      var files = EventFiles.allocate(arena, new EventSettings(1, 1, 64, 8));
      var submitter = new ControlSubmitter(book.getControls(), words -> applySteps(book, words));
      var monitor =
          new DisconnectMonitor(
              files,
              dueCancels,
              new LaneSettings(VENUE, 1, 5000, 10_000_000),
              book.getControls(),
              new RegistrationGate(),
              submitter,
              null,
              Counters.createInMemory());
      SessionRecord record = files.getSessionRecord(0);
      record.publishDisconnectTimeout(100_000_000);
      record.setCancelOnDisconnect(0, true);
      record.publishHeartbeat(1);
      EpochHistory history = EpochHistory.EMPTY.withEpoch(1, 1, 1);
      monitor.setFinalHistory(history);
      monitor.poll(1_000_000, 1, 0);
      assertThat(book.getControls().getRegistrationStep(0)).isOne();

      submitter.reset();
      monitor.resetRegistrations();
      long nowMillis = 1;
      while (nowMillis < 199) {
        monitor.poll(++nowMillis * 1_000_000, 0, 0);
      }
      monitor.setFinalHistory(history.withEpoch(2, secondEpochFirstStep, 3).withEpoch(3, 2, 5));
      while (book.getControls().getDisconnectTimeoutNanos(0) != 0 && nowMillis < 1000) {
        monitor.poll(++nowMillis * 1_000_000, 3, 1);
      }

      assertThat(nowMillis).isEqualTo(expectedCancelMillis);
    }
  }

  @Test
  void requestThatHasExpiredBlocksNoOrderAfterARestart() {
    try (var arena = Arena.ofConfined();
        var book = new OrderBook(VENUE)) {
      var files = EventFiles.allocate(arena, new EventSettings(1, 1, 64, 8));
      SessionRecord record = files.getSessionRecord(0);
      record.publishDisconnectTimeout(100_000_000);
      record.setCancelOnDisconnect(0, true);
      record.publishHeartbeat(1);

      assertThat(isGateClosedAfterStart(files, book, 50)).isTrue();
      assertThat(isGateClosedAfterStart(files, book, 110)).isFalse();
      assertThat(isGateClosedAfterStart(files, book, 1)).isFalse();
      record.publishHeartbeat(2);
      assertThat(isGateClosedAfterStart(files, book, 1)).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"5000, 2", "1000000, 1"})
  void cancelsOfALaneShareARequestIfTheBoundIsLong(int boundNanos, int expectedRequestCount) {
    try (var arena = Arena.ofConfined();
        var book = new OrderBook(VENUE)) {
      for (int firm = 0; firm < 2; firm++) {
        var control = new ControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, firm, 0, 10_000_000);
        applySteps(
            book, new long[] {control.getHeader(), 0, control.value(), control.getPriceQuantity()});
      }
      Queue<long[]> requests = new ArrayDeque<>();
      var submitter = new ControlSubmitter(book.getControls(), requests::add);
      var files = EventFiles.allocate(arena, new EventSettings(1, 1, 64, 8));
      DisconnectMonitor monitor =
          createMonitor(files, book, new RegistrationGate(), submitter, boundNanos);

      int requestCount = 0;
      for (long nowMillis = 1; nowMillis < 30; nowMillis++) {
        requestCount += monitor.poll(nowMillis * 1_000_000, 1, 0);
        long[] words = requests.poll();
        for (int index = 0; words != null && index < words.length; index += 4) {
          assertThat(submitter.isIdle()).as("is idle before the last step").isFalse();
          applySteps(book, Arrays.copyOfRange(words, index, index + 4));
          submitter.poll();
        }
      }

      assertThat(requestCount).isEqualTo(expectedRequestCount);
      assertThat(book.getLastStep()).isEqualTo(6);
    }
  }

  /**
   * The firm's registration is step 2, and the other host has decided a cancel at the given step.
   */
  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void pollsBehindADueCancelCountOnlyForALaterRegistration(long decisionStep, boolean isKept) {
    try (var arena = Arena.ofConfined();
        var book = new OrderBook(VENUE)) {
      var registration = new ControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, 0, 0, 100_000_000);
      for (ControlStep control : List.of(registration, registration)) {
        book.apply(control.getHeader(), 0, control.value(), control.getPriceQuantity());
        book.commit();
      }
      var submitter = new ControlSubmitter(book.getControls(), words -> applySteps(book, words));
      var files = EventFiles.allocate(arena, new EventSettings(1, 1, 64, 8));
      DisconnectMonitor monitor =
          createMonitor(files, book, new RegistrationGate(), submitter, 5000);
      var report = new PollReport();
      report.reset(7, 10_000_000);
      report.getDueFirms().set(0);
      report.setDecisionStep(0, decisionStep);

      for (long millis = 1; millis <= 300 && book.getLastStep() == 2; millis++) {
        monitor.onPollReport(report);
        submitter.poll();
        monitor.poll(millis * 1_000_000, 1, book.getLastStep());
      }

      assertThat(book.getControls().getDisconnectTimeoutNanos(0) > 0).isEqualTo(isKept);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 512, 4095})
  void successorLogsTheDueCancelOfAClientThatHasResumed(int firm) {
    try (var arena = Arena.ofConfined();
        var book = new OrderBook(VENUE)) {
      var registration = new ControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, firm, 0, 10_000_000);
      for (var control : List.of(ControlStep.create(ControlKind.ADD_FIRM, firm), registration)) {
        book.apply(control.getHeader(), 0, control.value(), control.getPriceQuantity());
        book.commit();
      }
      var files = EventFiles.allocate(arena, new EventSettings(1, 1, 64, 8));
      SessionRecord record = files.getSessionRecord(0);
      record.publishDisconnectTimeout(registration.value());
      record.setCancelOnDisconnect(firm, true);
      var stalledSubmitter = new ControlSubmitter(book.getControls(), _ -> false);
      DisconnectMonitor monitor =
          createMonitor(files, book, new RegistrationGate(), stalledSubmitter, 5000);
      for (long millis = 1; millis < 20; millis++) {
        monitor.poll(millis * 1_000_000, 1, 2);
      }

      var submitter = new ControlSubmitter(book.getControls(), words -> applySteps(book, words));
      DisconnectMonitor successor =
          createMonitor(files, book, new RegistrationGate(), submitter, 5000);
      record.publishHeartbeat(1);
      successor.poll(20_000_000, 2, 2);

      assertThat(book.getControls().getDisconnectTimeoutNanos(firm)).isZero();
    }
  }

  private boolean isGateClosedAfterStart(EventFiles files, OrderBook book, int millis) {
    var gate = new RegistrationGate();
    var submitter = new ControlSubmitter(book.getControls(), _ -> false);
    DisconnectMonitor monitor = createMonitor(files, book, gate, submitter, 5000);
    for (long nowMillis = 1; nowMillis <= millis; nowMillis++) {
      monitor.poll(nowMillis * 1_000_000, 0, 0);
    }
    return gate.isRegistrationMissing(0, book.getControls());
  }

  private DisconnectMonitor createMonitor(
      EventFiles files,
      OrderBook book,
      RegistrationGate gate,
      ControlSubmitter submitter,
      int boundNanos) {
    return new DisconnectMonitor(
        files,
        dueCancels,
        new LaneSettings(VENUE, 1, boundNanos, 10_000_000),
        book.getControls(),
        gate,
        submitter,
        null,
        Counters.createInMemory());
  }

  private static boolean applySteps(OrderBook book, long[] words) {
    for (int index = 0; index < words.length; index += 4) {
      book.apply(words[index], words[index + 1], words[index + 2], words[index + 3]);
      book.commit();
    }
    return true;
  }
}
