package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.EpochHistory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** How a client tells the incarnations of a venue apart. */
final class ClientIncarnationTest implements LaneListener {
  private final ScriptedVenue venue = new ScriptedVenue(64);
  private final EpochHistory backup = venue.getHistory();
  private final MemorySegment state = venue.allocateState(new LaneClientOptions());
  private final List<String> outcomes = new ArrayList<>();
  private boolean isCrashDue;

  @AfterEach
  void closeVenue() {
    venue.close();
  }

  @Test
  void eachRestoreOfOneBackupHasItsOwnIncarnation() {
    List<Long> incarnations = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      restoreBackup();
      int firstEpoch = venue.getHistory().getLastEpoch();
      venue.failOver(0, 1, 0);
      venue.publishFinality();
      LaneClient client = openClient(venue.allocateState(new LaneClientOptions()));
      assertThat(client.getIncarnation(1)).isZero();
      assertThat(client.getIncarnation(firstEpoch + 1))
          .isEqualTo(client.getIncarnation(firstEpoch))
          .isEqualTo(venue.getHistory().getIncarnation(firstEpoch + 1));
      incarnations.add(client.getIncarnation(firstEpoch));
    }
    assertThat(incarnations).doesNotHaveDuplicates().doesNotContain(0L);
  }

  @Test
  void openResultOfALostEpochIsNotFinalWhenASecondRestoreReusesItsNumber() {
    restoreBackup();
    LaneClient client = openClient(state);
    runTicks(client);
    venue.failOver(0, 1, 0);
    runTicks(client);
    venue.publishFinality();
    applyOrder(client);
    isCrashDue = true;
    assertThatThrownBy(client::poll).hasMessage("crash in onResponse");
    isCrashDue = false;
    assertThat(client.getIncarnation(venue.getHistory().getLastEpoch())).isNotZero();

    venue.restoreBackup(backup, 0);
    venue.failOver(0, 1, 0);
    venue.publishFinality();
    assertThatThrownBy(() -> runTicks(openClient(state)))
        .isInstanceOf(HistoryDivergedException.class);
    assertThat(outcomes).isEmpty();
  }

  @Test
  void openResultOfAnEpochThatTheClientNeverSawAsFinalIsRevokedAfterARestore() {
    LaneClient client = openClient(state);
    runTicks(client);
    venue.failOver(0, 1, 0);
    runTicks(client);
    applyOrder(client);
    client.poll();
    client.close();

    restoreBackup();
    client = openClient(state);
    runTicks(client);
    assertThat(client.offer(createOrder())).isEqualTo(OfferResult.ENQUEUED);
    runTicks(client);
    venue.finalizeAll();
    runTicks(client);
    assertThat(outcomes).containsExactly("REVOKED 1 of epoch 2", "FINAL 1 of epoch 10000001");
    assertThat(client.getIncarnation(2)).isZero();
  }

  @Test
  void noticesASecondRestoreAfterMoreEpochsThanItsStateHolds() {
    restoreBackup();
    EpochHistory history = venue.getHistory();
    for (int count = 0; count < 4100; count++) {
      history = history.withEpoch(history.getLastEpoch() + 1, 1, history.getLastEpoch() + 1L);
    }
    var verifier = new HistoryVerifier(ResumePoint.ofStep(1), 0);
    verifier.verifyFinality(5, history);
    var options = new LaneClientOptions().setResumePoint(verifier.getResumePoint(6));
    options.setFeed(new ScriptedFeed(venue, 0, () -> 3));

    restoreBackup();

    assertThatThrownBy(() -> runTicks(venue.openClient(0, 0, state, this, options)))
        .isInstanceOf(HistoryDivergedException.class)
        .hasMessageEndingWith("resume from step 1");
    LaneClient client = venue.openClient(0, 0, state, this, options.setResumeStep(1));
    runTicks(client);
    venue.finalizeAll();
    runTicks(client);
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
  }

  @Test
  void knowsTheIncarnationOfAnEpochWhoseStartIsNotFinal() {
    restoreBackup();
    LaneClient client = openClient(state);
    venue.failOver(0, 1, 0);
    int epoch = venue.getHistory().getLastEpoch();
    long incarnation = venue.getHistory().getIncarnation(epoch);
    assertThat(client.getIncarnation(epoch)).isEqualTo(incarnation);
    venue.reboot(0);
    assertThat(openClient(state).getIncarnation(epoch)).isEqualTo(incarnation);
  }

  @Override
  public void onResponse(Response response) {
    if (isCrashDue) {
      throw new IllegalStateException("crash in onResponse");
    }
  }

  @Override
  public void onFinal(Response response) {
    outcomes.add("FINAL " + response.getStep() + " of epoch " + response.getEpoch());
  }

  @Override
  public void onRevoked(Response response) {
    outcomes.add("REVOKED " + response.getStep() + " of epoch " + response.getEpoch());
  }

  @Override
  public void onStepsRevoked(RevokedSteps steps) {}

  private void restoreBackup() {
    venue.restoreBackup(backup, 0);
    venue.publishFinality();
    venue.tick();
  }

  private LaneClient openClient(MemorySegment stateMemory) {
    return venue.openClient(0, 0, stateMemory, this, new LaneClientOptions());
  }

  /** Lets the venue apply an order, and does not poll. */
  private void applyOrder(LaneClient client) {
    venue.tick();
    assertThat(client.offer(createOrder())).isEqualTo(OfferResult.ENQUEUED);
    for (int count = 0; count < 20; count++) {
      venue.tick();
    }
    assertThat(venue.log.getLastStep()).isOne();
  }

  private void runTicks(LaneClient client) {
    for (int count = 0; count < 60; count++) {
      venue.tick();
      client.poll();
    }
  }

  private static OrderRequest createOrder() {
    return new OrderRequest().setOrder(0, 1, RequestType.LIMIT, Side.BUY, 100, 5);
  }
}
