package dev.novara.client.events;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventRing;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.EventWords;
import dev.novara.sequencer.publish.EventPublisher;
import dev.novara.sequencer.publish.RingDamage;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reader never takes a damaged ring for one without events. Step n has one event. */
final class DamagedRingTest {
  private static final long FINAL_STEP = 100;

  private final Arena arena = Arena.ofConfined();
  private final EventFiles files = EventFiles.allocate(arena, new EventSettings(1, 1, 64, 8));
  private final EventRing ring = files.getRing(0, 0);
  private final RingDamage damage = new RingDamage(files.getFinalityRecord(0));
  private final RingEventSource source = new RingEventSource(files, 0);
  private EventPublisher publisher = new EventPublisher(files, 0, damage);

  @BeforeEach
  void readFirstEvents() {
    publisher.startEpoch(1, 1);
    publishSteps(1, 2);
    assertThat(source.attach(1, 1, 0)).isTrue();
    assertThat(readSteps()).containsExactly(1L, 2L);
    assertThat(source.getDrainedStep(FINAL_STEP)).isEqualTo(FINAL_STEP);
  }

  @AfterEach
  void closeArena() {
    arena.close();
  }

  @Test
  void detectsAZeroedTail() {
    publishSteps(3, 4);
    ring.publishTail(0);
    assertNoRingHolds(3);
  }

  @Test
  void detectsAHoleAndAttachesBehindIt() {
    publishSteps(3, 6);
    ring.putEntry(3, 0, 0, 0, 0);
    assertNoRingHolds(3);
    assertThat(source.attach(1, 5, 0)).isTrue();
    assertThat(readSteps()).containsExactly(5L, 6L);
  }

  @Test
  void detectsASequencerThatStartedOnAZeroedTail() {
    publishSteps(3, 3);
    ring.publishTail(0);
    publisher = new EventPublisher(files, 0, damage);
    publisher.startEpoch(2, 4);
    publishSteps(4, 9);
    assertNoRingHolds(3);
  }

  @Test
  void distrustsADetachedLaneUntilItsRingIsRestarted() {
    damage.markDamaged(0);
    assertNoRingHolds(3);
    publishSteps(3, 4);
    damage.markRepaired(0);
    damage.markDamaged(0);
    publisher.restartRepairedRings();
    assertNoRingHolds(5);

    damage.markRepaired(0);
    publisher.restartRepairedRings();
    assertNoRingHolds(4);
    assertThat(source.attach(1, 5, 0)).isTrue();
    publishSteps(5, 6);
    assertThat(readSteps()).containsExactly(5L, 6L);
  }

  @Test
  void detectsDamageThatWasRepairedBetweenTwoReads() {
    damage.markDamaged(0);
    publishSteps(3, 4);
    damage.markRepaired(0);
    publisher.restartRepairedRings();
    assertNoRingHolds(3);
  }

  private void assertNoRingHolds(long step) {
    assertThat(readSteps()).isEmpty();
    assertThat(source.getDrainedStep(FINAL_STEP)).isZero();
    assertThat(source.attach(1, step, 0)).isFalse();
  }

  private void publishSteps(long firstStep, long lastStep) {
    var events = new EventBatch(16);
    for (long step = firstStep; step <= lastStep; step++) {
      events.add(EventBatch.CANCEL, step, 0, 0, 0, step, 0, 100, 1);
    }
    publisher.publish(events);
  }

  private List<Long> readSteps() {
    List<Long> steps = new ArrayList<>();
    for (long[] words = new long[EventWords.WORD_COUNT];
        source.peekEvent(words);
        source.consumeEvent()) {
      steps.add(words[EventWords.STEP]);
    }
    return steps;
  }
}
