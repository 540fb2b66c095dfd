package dev.novara.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Entry.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore keeps only step 1 of the correct history, and its client resumes from step 2. */
class DoctoredRestoreTest extends CorrectHistory {
  private static final long RESTORE_NANOS = 2_000_000;
  private static final Entry DIVERGED = Entry.createMarker(Kind.DIVERGED, RESTORE_NANOS + 1, 0, 1);
  private static final Entry RESUMED = Entry.createMarker(Kind.RESUMED, RESTORE_NANOS + 2, 0, 2);

  DoctoredRestoreTest() {
    log.removeLast();
    entries.removeLast();
    entries.addAll(
        List.of(
            DIVERGED,
            RESUMED,
            Entry.createOpen(0, 0, 0, 0, false),
            Entry.createMarker(Kind.DRAINED, 0, 0, 1)));
    history.addRestore(RESTORE_NANOS, 1, 2);
  }

  @Test
  void acceptsAClientThatDiscardsTheLostSteps() {
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void rejectsAClientThatOverlooksTheRestore() {
    entries.removeAll(List.of(DIVERGED, RESUMED));
    assertThat(checkHistory()).contains(Promise.P4);
  }

  @Test
  void rejectsALastCommonStepThatWasLost() {
    replaceEntry(DIVERGED, Entry.createMarker(Kind.DIVERGED, RESTORE_NANOS + 1, 0, 2));
    assertThat(checkHistory()).containsExactly(Promise.RESTORE);
  }

  @Test
  void rejectsAFinalNoticeForALostStep() {
    replaceEntry(BUY_FINAL, BUY_FINAL.copyAs(Kind.FINAL, RESTORE_NANOS + 1));
    assertThat(checkHistory()).containsExactly(Promise.RESTORE);
  }

  @Test
  void acceptsLostStepsThatAStalledClientDeliversAfterTheRestore() {
    deliverStepTwoAfterTheRestore();
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void rejectsLostStepsAfterAnIdlePollThatFollowsTheRestore() {
    deliverStepTwoAfterTheRestore();
    insertAfter(SELL_FINAL, Entry.createMarker(Kind.IDLE_POLL, RESTORE_NANOS - 900, 0, 0));
    assertThat(checkHistory()).contains(Promise.P4);
  }

  @Test
  void rejectsAStalledClientsFinalNoticeThatItsOldLaneDirectoryLacked() {
    deliverStepTwoAfterTheRestore();
    history.restores.clear();
    history.addRestore(RESTORE_NANOS - 1_000, 1, 1);
    assertThat(checkHistory()).contains(Promise.P4);
  }

  private void deliverStepTwoAfterTheRestore() {
    history.restores.clear();
    history.addRestore(RESTORE_NANOS - 1_000, 1, 2);
    for (int index = entries.indexOf(BUY_RESPONSE); index < entries.indexOf(DIVERGED); index++) {
      entries.set(index, entries.get(index).copyAs(entries.get(index).kind(), RESTORE_NANOS - 1));
    }
  }

  @Test
  void rejectsTheLossOfAStepThatBecameFinalAfterTheRestore() {
    history.restores.clear();
    history.addRestore(0, 1, 2);
    assertThat(checkHistory()).contains(Promise.P4);
  }

  @Test
  void rejectsARestoreOfARevokedStep() {
    history.restores.clear();
    history.addRestore(RESTORE_NANOS, 2, 2);
    log.add(new LogStep(2, 1, REVOKED_BUY, createFill(REVOKED_BUY, 100)));
    assertThat(checkHistory()).contains(Promise.P6);
  }
}
