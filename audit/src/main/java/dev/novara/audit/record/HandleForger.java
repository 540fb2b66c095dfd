package dev.novara.audit.record;

import static dev.novara.audit.record.LaneMapping.DETAIL_WORD;
import static dev.novara.audit.record.LaneMapping.HANDLE_WORD;
import static dev.novara.audit.record.LaneMapping.ORDER_ID_WORD;
import static dev.novara.audit.record.LaneMapping.RESPONSE_WORD;
import static dev.novara.audit.record.LaneMapping.TAG_MASK;
import static dev.novara.audit.record.LaneMapping.TARGET_WORD;
import static dev.novara.audit.record.LaneMapping.TIMESTAMP_WORD;

import dev.novara.protocol.ResultCode;
import java.util.SplittableRandom;

/**
 * Overwrites the handles of staged requests. It remembers the handle that each order of the lane
 * got, whatever its firm or epoch, and also after the order has left the book.
 */
final class HandleForger {
  private static final int HANDLE_COUNT = 1 << 14;
  private static final int CODE_MASK = 0x7F;

  private final LaneMapping mapping;
  private final SplittableRandom random;
  private final int[] handlesByOrderId = new int[HANDLE_COUNT];
  private final boolean[] isChangedBySequence = new boolean[HANDLE_COUNT];
  private int collectedTag;
  private int lastHandle;
  private long collectedCount;
  private long appliedCount;

  HandleForger(LaneMapping mapping, long seed) {
    this.mapping = mapping;
    random = new SplittableRandom(seed);
    collectedTag = mapping.getNextTag();
  }

  /** Returns the HANDLES entry for the time since the last call. */
  Entry takeCounts(long nowNanos) {
    Entry entry = Entry.createMarker(Entry.Kind.HANDLES, nowNanos, collectedCount, appliedCount);
    collectedCount = 0;
    appliedCount = 0;
    return entry;
  }

  /** {@code sequence} is that of a request with a response other than BUSY. */
  void countAppliedRequest(long sequence) {
    appliedCount += isChangedBySequence[getIndex(sequence)] ? 1 : 0;
  }

  /** Reads the handles of the new responses. The newest {@code unansweredCount} have none yet. */
  void collectHandles(int unansweredCount) {
    while (((mapping.getNextTag() - collectedTag) & TAG_MASK) > unansweredCount) {
      for (int seat = 0; seat < mapping.getSeatCount(); seat++) {
        int detail = (int) mapping.getWord(seat, collectedTag, DETAIL_WORD);
        if ((mapping.getWord(seat, collectedTag, RESPONSE_WORD) & CODE_MASK) == ResultCode.RESTING
            && detail < 0) {
          lastHandle = detail & Integer.MAX_VALUE;
          handlesByOrderId[getIndex(mapping.getWord(seat, collectedTag, ORDER_ID_WORD))] =
              lastHandle;
          collectedCount++;
        }
      }
      collectedTag = (collectedTag + 1) & TAG_MASK;
    }
  }

  /** Changes the {@code stagedCount} unpublished requests, which have {@code timestampNanos}. */
  void forgeHandles(long firstSequence, int stagedCount, long timestampNanos) {
    int firstTag = mapping.getNextTag();
    for (int tag = firstTag; tag < firstTag + stagedCount; tag++) {
      int index = getIndex(firstSequence + tag - firstTag);
      isChangedBySequence[index] = false;
      for (int seat = 0; seat < mapping.getSeatCount(); seat++) {
        if (mapping.getWord(seat, tag, TIMESTAMP_WORD) == timestampNanos) {
          int handle = handlesByOrderId[getIndex(mapping.getWord(seat, tag, TARGET_WORD))];
          // The high half holds the checksum, without which the request would get BUSY.
          long word = mapping.getWord(seat, tag, HANDLE_WORD);
          long forgedWord =
              (word & -1L << Integer.SIZE) | Integer.toUnsignedLong((int) drawHandle(handle));
          mapping.setWord(seat, tag, HANDLE_WORD, forgedWord);
          isChangedBySequence[index] =
              forgedWord != word && mapping.getWord(seat, tag, TARGET_WORD) != 0;
        }
      }
    }
  }

  private long drawHandle(int targetHandle) {
    return switch (random.nextInt(12)) {
      case 0 -> 0;
      case 1 -> lastHandle;
      case 2 -> handlesByOrderId[random.nextInt(HANDLE_COUNT)];
      case 3 -> targetHandle + random.nextLong(-64, 65);
      case 4 -> targetHandle ^ 1L << random.nextInt(Integer.SIZE);
      case 5, 6 -> random.nextLong() >>> random.nextInt(Long.SIZE);
      case 7 -> random.nextLong(-2, 2_048);
      default -> targetHandle;
    };
  }

  private static int getIndex(long number) {
    return (int) number & (HANDLE_COUNT - 1);
  }
}
