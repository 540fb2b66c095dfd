package dev.novara.simulator;

import dev.novara.simulator.Violation.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * The callbacks of one kind, by sequence number. They must arrive in order and once each. Only a
 * client that was killed inside a poll may repeat that poll's callbacks, with the same content.
 */
final class NoticeSequence<T> {
  private final String name;
  private final Kind kind;
  private final List<T> notices = new ArrayList<>();
  private int committedCount;
  private int nextIndex;
  private boolean mayRewind;

  NoticeSequence(String name, Kind kind) {
    this.name = name;
    this.kind = kind;
  }

  void add(long index, T notice) {
    if (index != nextIndex && !(mayRewind && index >= committedCount && index < notices.size())) {
      throw new Violation(
          kind, "%s %d arrived in place of %d: %s".formatted(name, index, nextIndex, notice));
    }
    mayRewind = false;
    nextIndex = (int) index + 1;
    if (index == notices.size()) {
      notices.add(notice);
    } else if (!notice.equals(get(index))) {
      throw new Violation(
          kind, "%s %d was %s, and after a restart %s".formatted(name, index, get(index), notice));
    }
  }

  /** Records that a poll has returned. */
  void commit() {
    if (!mayRewind) {
      committedCount = nextIndex;
    }
  }

  void onRestart() {
    mayRewind = true;
    nextIndex = notices.size();
  }

  T get(long index) {
    return notices.get((int) index);
  }

  int getCount() {
    return notices.size();
  }
}
