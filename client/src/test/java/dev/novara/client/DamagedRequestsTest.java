package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.LaneLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damage to the request file or the state file never makes an applied request BUSY. */
final class DamagedRequestsTest implements LaneListener {
  private static final int OPEN_CAPACITY = 16;
  private static final int RESULTS_OFFSET = 448;
  private static final int RESULTS_BYTES = OPEN_CAPACITY * Response.ENTRY_BYTES;
  private static final int REQUESTS_OFFSET =
      RESULTS_OFFSET + RESULTS_BYTES + OPEN_CAPACITY * OrderEvent.ENTRY_BYTES;

  private final ScriptedVenue venue = new ScriptedVenue(64);
  private final List<String> responses = new ArrayList<>();
  private final MemorySegment state = venue.allocateState(createOptions());
  private LaneClient client = venue.openClient(0, 0, state, this, createOptions());
  private long lastId;
  private boolean isCallbackFailing;

  @AfterEach
  void closeVenue() {
    venue.close();
  }

  /** For {@link #fillLane}, the three slots start at 4096, 4160 and 4224. The tail word is at 0. */
  @ParameterizedTest
  @CsvSource({
    "0, 6144, 0",
    "4096, 5120, 0",
    "4096, 5120, 85",
    "4160, 4224, 0",
    "4224, 4288, 0",
    "4096, 4144, 0",
    "4264, 5120, 0",
    "4272, 5120, 0",
    "4200, 4224, 85",
    "4208, 4224, 85",
    "4208, 4224, -1",
    "4200, 4201, 0",
    "4200, 4201, 85",
    "4201, 4202, 0",
    "4202, 4203, 85",
    "4205, 4206, 0",
    "4208, 4209, 1",
    "4212, 4213, 85"
  })
  void runningClientFailsAndTheNextReadsTheLog(int startOffset, int endOffset, byte value) {
    sendOrders(3);
    fillLane(startOffset, endOffset, value);
    for (int count = 0; count < 2; count++) {
      assertThatThrownBy(this::settle).hasMessageContaining("request file was damaged");
    }
    client.close();
    assertNextClientRecovers();
  }

  @ParameterizedTest
  @CsvSource({"0, 6144, 0", "0, 4096, 0", "4096, 5120, 0", "4160, 4224, 85"})
  void nextClientDetectsTheDamageItself(int startOffset, int endOffset, byte value) {
    sendOrders(3);
    fillLane(startOffset, endOffset, value);
    assertNextClientRecovers();
  }

  @Test
  void detectsAnErasedResponseAfterABusyOne() {
    venue.setSequencerStopped(true);
    sendOrders(1);
    for (int count = 0; count < 15; count++) {
      venue.tick();
    }
    venue.setSequencerStopped(false);
    venue.tick();
    sendOrders(1);
    fillLane(4160, 4224, (byte) 0);
    assertThatThrownBy(this::settle).hasMessageContaining("request file was damaged");
    client.close();
    reopenWithFeed();
    assertThat(responses).containsExactly("BUSY 1", "ACCEPTED 2");
  }

  @ParameterizedTest
  @CsvSource({"0, 640", "8, 640", "0, 8"})
  void refusesAStateWhoseRequestsAreOlderThanItsCursors(int startOffset, int endOffset) {
    MemorySegment oldState = copyStateAfterOneLap();
    sendOrders(1);
    assertRefusedWith(oldState, REQUESTS_OFFSET + startOffset, endOffset - startOffset);
  }

  @Test
  void refusesAStateThatLacksTheResultOfAnInterruptedPoll() {
    MemorySegment oldState = copyStateAfterOneLap();
    sendOrders(1);
    isCallbackFailing = true;
    assertThatThrownBy(this::settle).isInstanceOf(IllegalStateException.class);
    assertRefusedWith(oldState, RESULTS_OFFSET, RESULTS_BYTES);
  }

  @Test
  void refusesAStateWhoseOpenResultsAreOfTheLastLap() {
    MemorySegment oldState = copyStateAfterOneLap();
    sendOrders(2);
    client.poll();
    assertRefusedWith(oldState, RESULTS_OFFSET, RESULTS_BYTES);
  }

  @Override
  public void onResponse(Response response) {
    if (isCallbackFailing) {
      throw new IllegalStateException("simulated crash");
    }
    responses.add(response.getStatus() + " " + response.getClientOrderId());
  }

  private MemorySegment copyStateAfterOneLap() {
    while (lastId < OPEN_CAPACITY) {
      sendOrders(1);
      settle();
    }
    return MemorySegment.ofArray(state.toArray(ValueLayout.JAVA_BYTE));
  }

  private void assertRefusedWith(MemorySegment oldState, int offset, int sizeBytes) {
    MemorySegment.copy(oldState, offset, state, offset, sizeBytes);
    venue.reboot(venue.log.getLastStep());
    assertThatThrownBy(this::reopenWithFeed)
        .isInstanceOf(NovaraException.class)
        .hasMessageContaining("name a resume step");
  }

  private void assertNextClientRecovers() {
    assertThatThrownBy(() -> venue.openClient(0, 0, state, this, createOptions()))
        .hasMessageContaining("configure a feed");
    reopenWithFeed();
    sendOrders(1);
    settle();
    assertThat(responses).containsExactly("ACCEPTED 1", "ACCEPTED 2", "ACCEPTED 3", "ACCEPTED 4");
  }

  private void reopenWithFeed() {
    LaneClientOptions options = createOptions().setFeed(new ScriptedFeed(venue, 0, () -> 3));
    client = venue.openClient(0, 0, state, this, options);
    settle();
  }

  /** The offsets are those of a first ring whose slots are in sequence order. */
  private void fillLane(int startOffset, int endOffset, byte value) {
    long ringOffset = LaneLayout.getRingOffset(ScriptedVenue.SETTINGS, 0);
    long ringBytes = LaneLayout.getRingOffset(ScriptedVenue.SETTINGS, 1) - ringOffset;
    for (long offset = startOffset; offset < endOffset; offset++) {
      long sequence = (offset - ringOffset) / LaneLayout.SLOT_BYTES;
      long slotOffset = ringOffset + LaneLayout.getSlotOffset(ScriptedVenue.SETTINGS, sequence);
      boolean isInRing = offset >= ringOffset && offset < ringOffset + ringBytes;
      long fileOffset = isInRing ? slotOffset + offset % LaneLayout.SLOT_BYTES : offset;
      UnsafeApi.putByte(venue.getLaneAddress(0) + fileOffset, value);
    }
  }

  private void sendOrders(int count) {
    for (int index = 0; index < count; index++) {
      var request = new OrderRequest().setOrder(0, ++lastId, RequestType.LIMIT, Side.BUY, 100, 1);
      assertThat(client.offer(request)).isEqualTo(OfferResult.ENQUEUED);
      venue.tick();
    }
  }

  private void settle() {
    for (int count = 0; count < 60; count++) {
      venue.tick();
      venue.finalizeAll();
      client.poll();
    }
  }

  private static LaneClientOptions createOptions() {
    return new LaneClientOptions().setOpenCapacity(OPEN_CAPACITY);
  }
}
