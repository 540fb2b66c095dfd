package dev.novara.bench.history;

/**
 * The most recent notices of one kind on a lane. A restarted client may receive its last notices
 * again, and each must then be the same as before.
 */
final class NoticeLog {
  private static final int CAPACITY = 1 << 14;

  private final long[] sequences = new long[CAPACITY];
  private final long[] contents = new long[CAPACITY];
  private long count;
  private boolean isRedeliveryAllowed;

  /** Logs a notice that is new, which ends any redelivery. */
  void addNotice(long sequence, long content) {
    int index = (int) count++ & (CAPACITY - 1);
    sequences[index] = sequence;
    contents[index] = content;
    isRedeliveryAllowed = false;
  }

  void allowRedelivery() {
    isRedeliveryAllowed = true;
  }

  boolean isRedelivery(long sequence, long content) {
    for (long position = count - 1;
        isRedeliveryAllowed && position >= Math.max(0, count - CAPACITY);
        position--) {
      int index = (int) position & (CAPACITY - 1);
      if (sequences[index] == sequence) {
        return contents[index] == content;
      }
    }
    return false;
  }
}
