package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.recovery.ClientState;
import dev.novara.client.trading.Checkpoint;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.runtime.MappedFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a client starts after a lost state file, a named step or a restore. It is firm 0's. */
final class ClientStartTest extends ClientStartFixture {
  @Test
  void newClientGetsNoOldEventWhileTheSequencerCatchesUp() {
    restOrder();
    fillOrder();
    EpochHistory firstEpoch = venue.getHistory();
    venue.reboot(2);
    loseState();
    client = openClient(createOptions().setFeed(createFeed()));
    for (long step = 0; step <= 2; step++) {
      venue.publishEarlierPosition(step, firstEpoch);
      pollClient();
      assertThat(client.getConnectionState()).isEqualTo(ConnectionState.DISCONNECTED);
    }
    settle();
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
    assertThat(lines).containsExactly("GAP 1-2");

    fillOrder();
    settle();
    assertThat(lines).containsExactly("GAP 1-2", "FILL at 3");
  }

  @Test
  void resumeOnAHostWithoutASequencerGetsRevocationsAndFillsFromTheFeed() {
    ResumePoint point = leaveStepsOpen();
    venue.setHostRunning(0, false);
    venue.failOver(1, 0, 3);
    venue.clock.advance(101L * ScriptedVenue.FINALITY_BOUND_NANOS);

    client = openClient(createOptions().setFeed(createFeed()).setResumePoint(point));
    settle();

    assertThat(lines).containsExactly("REVOKED FILL at 5", "REVOKED 4", "REPLAYED 2", "FILL at 3");
    venue.publishCutOffHeartbeat(0);
    settle();
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.DISCONNECTED);
  }

  @Test
  void newClientIsToldOfTheGapOnlyIfItsLaneMayHaveHadEvents() {
    restOrder();
    venue.failOver(0, 1, 1);
    restOrder();
    loseState();
    client = openClient(createOptions());
    settle();
    assertThat(lines).isEmpty();

    fillOrder();
    restOrder();
    loseState();
    // The first client ends before its first poll.
    openClient(createOptions());
    client = openClient(createOptions());
    settle();
    client = openClient(createOptions());
    settle();
    assertThat(lines).containsExactly("GAP 3-4");
  }

  @Test
  void listenerWithoutAGapCallbackGetsAnErrorUntilTheGapIsClosed() {
    restOrder();
    fillOrder();
    venue.reboot(2);
    loseState();
    for (int count = 0; count < 2; count++) {
      client = venue.openClient(0, 0, state, _ -> {}, createOptions());
      assertThatThrownBy(this::settle)
          .isInstanceOf(EventGapException.class)
          .hasMessageContainingAll("steps 1 to 2", "setResumeStep(1)");
      assertThatThrownBy(client::poll).isInstanceOf(EventGapException.class);
      client.close();
    }
    client = openClient(createOptions());
    resumeClient(client.getResumePoint());
    assertThat(lines).containsExactly("REPLAYED 1", "FILL at 2");
  }

  @Test
  void replayContinuesWhereverItsClientIsClosedOrKilled() {
    List<String> expectedLines = new ArrayList<>();
    for (int step = 1; step <= 10; step++) {
      restOrder();
      expectedLines.add("REPLAYED " + step);
    }
    fillOrder();
    expectedLines.add("FILL at 11");
    for (boolean isKilled : new boolean[] {false, true}) {
      for (int pollCount = 0; pollCount < 20; pollCount++) {
        loseState();
        client = openClient(createOptions().setFeed(createFeed()).setResumeStep(1));
        for (int count = 0; count < pollCount; count++) {
          runTicks();
          venue.finalizeAll();
          client.poll();
        }
        if (!isKilled) {
          client.close();
        }
        client = openClient(createOptions().setFeed(createFeed()));
        for (int count = 0; count < 3; count++) {
          settle();
        }
        assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
        assertThat(lines).as("after %d polls", pollCount).isEqualTo(expectedLines);
      }
    }
  }

  /** Release 0.2.0 wrote the file, with one open result at step 1. */
  @Test
  void continuesFromAStateFileOfVersion2(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("state");
    try (var input =
        new GZIPInputStream(
            getClass().getResourceAsStream("/fixtures/client-v2/lane-0.state.gz"))) {
      Files.copy(input, file);
    }
    ClientState.upgradeFile(file);
    restOrder();
    fillOrder();
    loseState();
    state.copyFrom(MemorySegment.ofArray(Files.readAllBytes(file)));
    client = openClient(createOptions());
    settle();
    assertThat(lines).containsExactlyInAnyOrder("FINAL 1", "FILL at 2");
  }

  @Test
  void unfinishedReplayNeedsAFeed() {
    restOrder();
    openClient(createOptions().setFeed(createFeed()).setResumeStep(1)).close();
    assertThatThrownBy(() -> openClient(createOptions())).hasMessageContaining("unfinished replay");
  }

  @Test
  void replaysTheRequestsThatAPowerLossRemovedFromTheStateFile() {
    restOrder();
    byte[] flushedBytes = state.toArray(ValueLayout.JAVA_BYTE);
    restOrder();
    fillOrder();
    venue.reboot(3);
    state.copyFrom(MemorySegment.ofArray(flushedBytes));
    state.set(ValueLayout.JAVA_LONG, BOOT_ID_OFFSET, 1);
    lines.clear();
    openClient(createOptions().setFeed(createFeed())).close();
    client = openClient(createOptions().setFeed(createFeed()));
    settle();
    assertThat(lines).containsExactly("REPLAYED 2", "FILL at 3");
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
  }

  @Test
  void resumesFromANamedStepWithoutAStateFile() {
    restOrder();
    fillOrder();
    restOrder();
    fillOrder();
    venue.reboot(4);
    loseState();
    resumeClient(ResumePoint.ofStep(3));
    assertThat(lines).containsExactly("REPLAYED 3", "FILL at 4");
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
  }

  @Test
  void resumeReplacesWhatTheStateFileHasOpenAndWaitsForRequestsInFlight() {
    restOrder();
    fillOrder();
    settle();
    ResumePoint point = client.getResumePoint();
    assertThat(point.getStep()).isEqualTo(3);
    client.offer(createOrder());
    pollClient();
    assertThat(client.getResumePoint().getStep()).isEqualTo(3);
    client.offer(createOrder());
    lines.clear();

    client = openClient(createOptions().setFeed(createFeed()).setResumePoint(point.withStep(2)));
    pollClient();
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.RECOVERING);
    settle();
    restOrder();
    assertThat(lines).containsExactlyInAnyOrder("FILL at 2", "REPLAYED 3", "REPLAYED 4", "FINAL 6");
    assertThat(client.getNextSequence()).isEqualTo(4);
  }

  @Test
  void resumeReportsTheRevocationOfAnOpenResult() {
    settle();
    client.offer(createOrder());
    pollClient();
    ResumePoint point = client.getResumePoint();
    venue.failOver(0, 1, 0);
    resumeClient(point);
    assertThat(lines).containsExactly("REVOKED 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resumeReplaysOrRevokesAllThatWasOpenWhereverItsClientIsKilled(boolean isResumedAgain) {
    ResumePoint point = leaveStepsOpen();
    byte[] stateBytes = state.toArray(ValueLayout.JAVA_BYTE);
    venue.failOver(0, 1, 3);
    fillOrder();
    for (int pollCount = 0; pollCount < 3; pollCount++) {
      state.copyFrom(MemorySegment.ofArray(stateBytes));
      lines.clear();
      client = openClient(createOptions().setFeed(createFeed()).setResumePoint(point));
      for (int count = 0; count < pollCount; count++) {
        client.poll(venue.clock.nanoTime(), 1);
      }
      LaneClientOptions options = createOptions().setFeed(createFeed());
      client =
          openClient(isResumedAgain ? options.setResumePoint(client.getResumePoint()) : options);
      settle();
      assertThat(lines)
          .as("after %d polls", pollCount)
          .containsExactlyInAnyOrder(
              "REVOKED 4", "REVOKED FILL at 5", "REPLAYED 2", "FILL at 3", "FILL at 4");
      assertThat(lines.subList(0, 2)).allMatch(line -> line.startsWith("REVOKED"));
      assertThat(client.hasOpenResults()).isFalse();
    }
  }

  @Test
  void resumeReportsTheRevocationOfAResultWhoseStateFileIsLost() {
    ResumePoint point = leaveStepsOpen();
    var listener = new OpenStepRecorder(client.getCurrentEpoch());
    venue.reboot(3);
    fillOrder();
    loseState();
    client =
        venue.openClient(
            0, 0, state, listener, createOptions().setFeed(createFeed()).setResumePoint(point));
    settle();
    assertThat(lines).containsExactly("FILL at 3", "REVOKED 4", "REVOKED 5", "FILL at 4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clientWithoutAStateFileReportsAnEpochThatEndedBeforeItsFirstStep(boolean isResumed) {
    ResumePoint point = leaveStepsOpen();
    var listener = new OpenStepRecorder(client.getCurrentEpoch());
    venue.reboot(1);
    venue.finalizeAll();
    venue.reboot(1);
    loseState();
    LaneClientOptions options = createOptions().setFeed(createFeed());
    client =
        venue.openClient(
            0, 0, state, listener, isResumed ? options.setResumePoint(point) : options);
    settle();
    assertThat(lines).containsExactly("REVOKED 2", "REVOKED 3", "REVOKED 4", "REVOKED 5");
  }

  /** A program whose own data has the steps of {@link #leaveStepsOpen} open. */
  private final class OpenStepRecorder implements LaneListener {
    private final int epoch;

    OpenStepRecorder(int epoch) {
      this.epoch = epoch;
    }

    @Override
    public void onResponse(Response response) {}

    @Override
    public void onEventFinal(OrderEvent event) {
      lines.add("FILL at " + event.getStep());
    }

    @Override
    public void onEventGap(long firstStep, long lastStep) {}

    @Override
    public void onStepsRevoked(RevokedSteps steps) {
      for (long step = 2; step <= 5; step++) {
        if (steps.containsStep(epoch, step)) {
          lines.add("REVOKED " + step);
        }
      }
    }
  }

  @Test
  void resumeWaitsForTheOutcomesOfWhatWasOpen() {
    ResumePoint point = leaveStepsOpen();
    client = openClient(createOptions().setFeed(createFeed()).setResumePoint(point));
    pollClient();
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.RECOVERING);
    assertThat(client.getResumePoint().getStep()).isEqualTo(2);
    venue.failOver(0, 1, 4);
    settle();
    assertThat(lines)
        .containsExactlyInAnyOrder("REVOKED FILL at 5", "REPLAYED 2", "REPLAYED 4", "FILL at 3");
  }

  @Test
  void resumeAtABareStepReportsNoRevocationBeforeIt() {
    leaveStepsOpen();
    venue.failOver(0, 1, 1);
    for (int count = 0; count < 3; count++) {
      fillOrder();
    }
    client = openClient(createOptions().setFeed(createFeed()).setResumeStep(5));
    assertThat(client.getResumePoint().getStep()).isEqualTo(5);
    settle();
    assertThat(lines).containsExactly("REVOKED FILL at 5");
  }

  @Test
  void resumeAtTheFirstOrderOfAnEmptyCheckpointReportsEarlierRevocations() {
    leaveStepsOpen();
    venue.failOver(0, 1, 1);
    for (int count = 0; count < 4; count++) {
      fillOrder();
    }
    var checkpoint = new Checkpoint(0, ResumePoint.ofStep(1), Map.of());
    resumeClient(checkpoint.includeFirms(new int[] {0}, _ -> 6).point());
    assertThat(lines)
        .containsExactly("REVOKED FILL at 3", "REVOKED FILL at 5", "REVOKED 2", "REVOKED 4");
  }

  @Test
  void resumeReportsNoRevocationThatItsPointHasPassedWithAnotherStateFile() {
    ResumePoint point = leaveStepsOpen();
    MemorySegment oldState = state;
    venue.failOver(0, 1, 1);
    loseState();
    resumeClient(point);
    for (int count = 0; count < 4; count++) {
      restOrder();
    }
    state = oldState;
    lines.clear();
    resumeClient(client.getResumePoint());
    assertThat(lines).isEmpty();
  }

  @Test
  void resumeRevokesAResultWhosePollWasInterrupted() {
    settle();
    ResumePoint point = client.getResumePoint();
    LaneListener crashingListener =
        _ -> {
          throw new CallbackChecker.SimulatedCrash();
        };
    client = venue.openClient(0, 0, state, crashingListener, createOptions());
    client.offer(createOrder());
    assertThatThrownBy(this::pollClient).isInstanceOf(CallbackChecker.SimulatedCrash.class);
    venue.failOver(0, 1, 0);
    resumeClient(point);
    assertThat(lines).containsExactly("REVOKED 1");
  }

  @Test
  void resumeRevokesAResultWhoseEpochAndStepASecondRestoreHasUsedAgain() {
    restOrder();
    EpochHistory backup = venue.getHistory();
    venue.restoreBackup(backup, 1);
    client = openClient(createOptions().setFeed(createFeed()));
    settle();
    client.offer(createOrder());
    pollClient();
    venue.restoreBackup(backup, 1);
    fillOrder();
    lines.clear();
    // The first client ends before its first poll.
    openClient(createOptions().setFeed(createFeed()).setResumeStep(2));
    resumeClient(ResumePoint.ofStep(2));
    assertThat(lines).containsExactly("REVOKED 2", "FILL at 2");
  }

  @Test
  void refusedBareStepLeavesTheStateAsItWas() {
    restOrder();
    venue.restoreBackup(venue.getHistory(), 1);
    client = openClient(createOptions());
    restOrder();
    restOrder();
    assertRefusal(ResumePoint.ofStep(1004), 1);
    resumeClient(ResumePoint.ofStep(4));
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
  }

  @Test
  void resumeRevokesAResultOfAnEpochAboveThoseOfTheRestoredVenue() {
    restOrder();
    EpochHistory backup = venue.getHistory();
    venue.restoreBackup(backup, 1);
    venue.failOver(0, 1, 1);
    client = openClient(createOptions().setFeed(createFeed()));
    settle();
    client.offer(createOrder());
    pollClient();
    venue.restoreBackup(backup, 1);
    lines.clear();
    resumeClient(ResumePoint.ofStep(2));
    settle();
    assertThat(lines).containsExactly("REVOKED 2");
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
  }

  @Test
  void refusesAResumeStepBeyondTheLogOrWithoutAFeed() {
    restOrder();
    assertThatThrownBy(() -> openClient(createOptions().setResumeStep(1)))
        .hasMessageContaining("needs a feed");
    assertThatThrownBy(() -> createOptions().setResumeStep(0)).hasMessageContaining("but is 0");
    assertThatThrownBy(() -> resumeClient(ResumePoint.ofStep(3)))
        .hasMessage("cannot resume from step 3, because the venue's log ended at step 1");
  }

  @Test
  void namesTheLastCommonStepOfABackupWithinTheLastEpoch() {
    restOrder();
    restOrder();
    restOrder();
    venue.restoreBackup(venue.getHistory(), 2);
    client = openClient(createOptions());
    assertThat(client.offer(createOrder())).isEqualTo(OfferResult.DISCONNECTED);
    assertDivergence(this::settle, 2);
    assertDivergence(client::poll, 2);
    assertThat(client.offer(createOrder())).isEqualTo(OfferResult.DISCONNECTED);
    assertDivergence(() -> openClient(createOptions()), 2);
  }

  @Test
  void lastCommonStepPrecedesTheStepsThatAnUnfinishedReplayHasNotDelivered() {
    restOrder();
    fillOrder();
    restOrder();
    loseState();
    openClient(createOptions().setFeed(createFeed()).setResumeStep(2)).close();
    venue.restoreBackup(venue.getHistory(), 2);
    assertDivergence(
        () -> {
          client = openClient(createOptions().setFeed(createFeed()));
          settle();
        },
        1);
    assertThat(lines).isEmpty();
  }

  @Test
  void noticesARestoreThatReusesTheEpochAndItsFirstStep() {
    restOrder();
    EpochHistory backup = venue.getHistory();
    venue.failOver(0, 1, 1);
    fillOrder();
    venue.failOver(0, 0, 2);
    fillOrder();
    settle();
    ResumePoint point = ResumePoint.decode(client.getResumePoint().encode());
    venue.restoreBackup(backup, 1);
    for (int count = 0; count < 4; count++) {
      fillOrder();
    }
    assertDivergence(() -> openClient(createOptions()), 1);
    MemorySegment oldState = state;
    loseState();
    assertDivergence(() -> resumeClient(point), 1);

    state = oldState;
    resumeClient(point.withStep(2));
    assertThat(lines).containsExactly("FILL at 2", "FILL at 3", "FILL at 4", "FILL at 5");
  }

  @Test
  void lastCommonStepExcludesRevokedStepsThatABackupHolds() {
    restOrder();
    EpochHistory backup = venue.getHistory();
    client.offer(createOrder());
    pollClient();
    venue.failOver(0, 1, 1);
    restOrder();
    restOrder();
    venue.restoreBackup(backup, 2);
    venue.publishFinality();
    assertDivergence(() -> openClient(createOptions()), 1);
  }

  @Test
  void runningClientLearnsOfARestoreFromTheFeed() {
    client = openClient(createOptions().setFeed(createFeed()));
    restOrder();
    restOrder();
    venue.restoreBackup(venue.getHistory(), 1);
    venue.clock.advance(2_000_000_000);
    assertDivergence(this::settle, 1);
  }

  @Test
  void continuesAfterARestoreThatLostNothing() {
    restOrder();
    venue.restoreBackup(venue.getHistory(), 1);
    client = openClient(createOptions());
    fillOrder();
    settle();
    assertThat(lines).containsExactly("FINAL 1", "FILL at 2");
  }

  @Test
  void refusesAStateWhoseCursorsAreNewerThanItsEntries() {
    restOrder();
    byte[] oldBytes = state.toArray(ValueLayout.JAVA_BYTE);
    client.offer(createOrder());
    pollClient();
    int cursorBytes = 448;
    state.asSlice(cursorBytes).copyFrom(MemorySegment.ofArray(oldBytes).asSlice(cursorBytes));
    assertThatThrownBy(() -> openClient(createOptions())).hasMessageContaining("crash of its host");
    lines.clear();
    resumeClient(ResumePoint.ofStep(2));
    assertThat(lines).containsExactly("REPLAYED 2");
  }

  @Test
  void bareResumeStepAfterARestoreNeedsItsIncarnation() {
    restOrder();
    restOrder();
    restOrder();
    venue.restoreBackup(venue.getHistory(), 1);
    for (int count = 0; count < 4; count++) {
      fillOrder();
    }
    long incarnation = venue.getHistory().getIncarnation(venue.getHistory().getLastEpoch());
    loseState();
    assertRefusal(ResumePoint.ofStep(4), 1);
    assertRefusal(ResumePoint.ofStep(4), 1);
    loseState();
    // A client that starts at the present learns the history, but has not followed the restore.
    openClient(createOptions()).close();
    assertRefusal(ResumePoint.ofStep(4), 1);
    assertRefusal(ResumePoint.ofStep(4, incarnation + 1), 0);
    assertRefusal(ResumePoint.ofStep(4, incarnation + (1L << Integer.SIZE)), 0);
    assertThat(lines).isEmpty();

    loseState();
    resumeClient(ResumePoint.decode(ResumePoint.ofStep(4, incarnation).encode()));
    assertThat(lines).containsExactly("FILL at 4", "FILL at 5");
    loseState();
    resumeClient(ResumePoint.ofStep(2));
    lines.clear();
    resumeClient(ResumePoint.ofStep(5));
    assertThat(lines).containsExactly("FILL at 5");
  }

  @Test
  void bareResumeStepBeyondThePositionOfAStateThatStartedAfterARestoreIsRefused() {
    restOrder();
    restOrder();
    venue.restoreBackup(venue.getHistory(), 1);
    fillOrder();
    loseState();
    openClient(createOptions()).close();
    for (int count = 0; count < 6; count++) {
      fillOrder();
    }

    assertRefusal(ResumePoint.ofStep(7), 1);
  }

  @Test
  void resumePointOfAnUncheckedBareStepIsCheckedToo() {
    restOrder();
    restOrder();
    venue.restoreBackup(venue.getHistory(), 1);
    loseState();
    ResumePoint point =
        openClient(createOptions().setFeed(createFeed()).setResumeStep(3)).getResumePoint();
    loseState();
    assertRefusal(ResumePoint.decode(point.encode()), 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noSequenceNumberNamesTwoThingsAfterAPowerLoss(boolean hasFeed) {
    restOrder();
    byte[] flushedBytes = state.toArray(ValueLayout.JAVA_BYTE);
    restOrder();
    fillOrder();
    settle();
    sendFill();
    pollClient();
    venue.reboot(3);
    state.copyFrom(MemorySegment.ofArray(flushedBytes));
    state.set(ValueLayout.JAVA_LONG, BOOT_ID_OFFSET, 1);
    // The first client after the boot ends before its first poll.
    for (int count = 0; count < 2; count++) {
      client = openClient(hasFeed ? createOptions().setFeed(createFeed()) : createOptions());
    }
    long nextSequence = client.getNextSequence();
    restOrder();
    fillOrder();
    fillOrder();
    settle();
    assertThat(namesByResponse).hasSize(3).containsKey(nextSequence);
    assertThat(namesByResponse.values()).allMatch(names -> names.size() == 1);
    assertThat(namesByEvent).hasSize(4);
    assertThat(namesByEvent.values()).allMatch(names -> names.size() == 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void closedStateSkipsSequenceNumbersOnlyIfItIsAnOldCopy(boolean isOld, @TempDir Path directory)
      throws IOException {
    restOrder();
    Path path = Files.write(directory.resolve("state"), state.toArray(ValueLayout.JAVA_BYTE));
    try (MappedFile file = MappedFile.open(path, true)) {
      ClientState.markClosed(file, venue.getControl());
    }
    if (isOld) {
      restOrder();
    }
    venue.reboot(venue.log.getLastStep());
    state.copyFrom(MemorySegment.ofArray(Files.readAllBytes(path)));
    state.set(ValueLayout.JAVA_LONG, BOOT_ID_OFFSET, 1);
    client = openClient(createOptions().setFeed(createFeed()));
    settle();
    assertThat(client.getNextSequence()).isEqualTo(isOld ? Response.SEQUENCE_COUNT_MASK + 2 : 1);
  }

  @Test
  void answersARequestThatAStateOfVersion2HasOpen(@TempDir Path directory) throws IOException {
    settle();
    venue.setSequencerStopped(true);
    client.offer(createOrder());
    int versionOffset = 8;
    state.set(ValueLayout.JAVA_LONG, versionOffset, 2);
    Path file = Files.write(directory.resolve("state"), state.toArray(ValueLayout.JAVA_BYTE));
    ClientState.upgradeFile(file);
    state.copyFrom(MemorySegment.ofArray(Files.readAllBytes(file)));
    client = openClient(createOptions());
    pollClient();
    assertThat(namesByResponse).containsExactly(Map.entry(0L, Set.of("BUSY 1")));
  }

  @Test
  void refusesADamagedResumePoint() {
    byte[] bytes = client.getResumePoint().encode();
    for (int length : new int[] {0, 16, 18, bytes.length - 1, bytes.length + 16}) {
      assertThatThrownBy(() -> ResumePoint.decode(Arrays.copyOf(bytes, length)))
          .isInstanceOf(MalformedDataException.class);
    }
  }
}
