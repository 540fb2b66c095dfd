package dev.novara.gateway.owner;

import org.agrona.concurrent.status.AtomicCounter;

/**
 * Divides a cycle's input among the firms that have some. An overload then waits in the sockets,
 * and the cycles stay far shorter than the timeout of a queued request.
 */
final class InputShare {
  private static final int MESSAGES_PER_CYCLE = 128;

  private static final int MIN_COUNT = 2;
  private static final int IDLE_COUNT = 8;

  private final AtomicCounter totalCount;
  private int maxCount = IDLE_COUNT;
  private int messageCount;

  /** The count of firms that have used their whole share in this cycle. */
  private int limitedCount;

  private boolean isContended;

  InputShare(AtomicCounter totalCount) {
    this.totalCount = totalCount;
  }

  /** Returns how many messages of each firm this cycle takes. */
  int getMaxCount() {
    return maxCount;
  }

  /** Returns whether the last cycle has left input. */
  boolean isContended() {
    return isContended;
  }

  /** Records one firm's messages. */
  void addMessages(int count) {
    messageCount += count;
    limitedCount += count == maxCount ? 1 : 0;
  }

  void endCycle() {
    if (messageCount > 0) {
      totalCount.getAndAdd(messageCount);
    }
    isContended = limitedCount > 0;
    // After an idle cycle, any number of firms can have a burst.
    maxCount = isContended ? Math.max(MIN_COUNT, MESSAGES_PER_CYCLE / limitedCount) : IDLE_COUNT;
    messageCount = 0;
    limitedCount = 0;
  }
}
