package dev.novara.replica.feed;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.RecordChunks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads each new record of one ring once, and notes its position for the subscribers that may see
 * it. They then read only those records, and {@link RecordRedactor} still decides about each. Only
 * the server's thread uses an instance.
 *
 * <p>A record belongs to one or two topics: its firms, its lane if it is a rejection, or one of the
 * two constants.
 */
final class RecordDispatcher implements AutoCloseable {
  /** The events without a taker, which a close causes. */
  static final int VENUE_EVENT_TOPIC = Limits.MAX_FIRMS;

  static final int CONTROL_TOPIC = VENUE_EVENT_TOPIC + 1;
  private static final int UNREAD_TOPIC = CONTROL_TOPIC + 1;
  private static final int FIRST_REJECTION_TOPIC = UNREAD_TOPIC + 1;
  private static final int TOPIC_COUNT = FIRST_REJECTION_TOPIC + Limits.MAX_LANES;

  /** The types of the steps whose topic is not their firm, as a bit set. */
  private static final int FIRMLESS_TYPES = 1 << OrderType.CONTROL | 1 << OrderType.MALFORMED;

  private static final int BATCH_RECORDS = 1024;

  private final FeedRecordRing ring;
  private final PositionSet[][] setsByTopic = new PositionSet[TOPIC_COUNT][];
  private final List<Member> members = new ArrayList<>();

  /** By the firm field of a header: 1 if its topic may have a member, and otherwise 0. */
  private final byte[] firmFlags = new byte[EventBatch.NO_FIRM + 1];

  private final long[] batch = new long[BATCH_RECORDS];

  /** The records before it are dispatched. */
  private long endPosition;

  /** Keeps the compiler from removing the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  /** One subscriber's share of the records. */
  final class Member {
    private final int[] topics;
    private final PositionSet positions = new PositionSet(ring.getCapacity(), members.size());

    /** The records before it were not dispatched to this member. */
    private final long startPosition = endPosition;

    private boolean isInUse = true;

    private Member(int[] topics) {
      this.topics = topics;
    }

    /** Keeps the member until the next {@link #dispatchRecords} but one. */
    void markInUse() {
      isInUse = true;
    }

    /** Returns the position from which on the records are not dispatched yet. */
    long getEndPosition() {
      return endPosition;
    }

    /** Returns the next position that may concern the member, or {@code limit} if that is lower. */
    long findCandidate(long position, long limit) {
      return position < startPosition ? position : positions.findNextPosition(position, limit);
    }

    /**
     * Loads the records of the next candidates. They are listed first, because the mispredicted
     * branches of the search would keep their cache misses from overlapping.
     */
    void prefetchCandidates(long position, long limit) {
      int count = position < startPosition ? 0 : positions.listPositions(position, limit, batch);
      long checksum = 0;
      for (int index = 0; index < count; index++) {
        checksum += ring.getWord(batch[index], FeedRecord.STEP_WORD);
      }
      prefetchChecksum += checksum;
    }

    /** The records in the range must have been intact when the member read them. */
    void consumeRange(long position, long limit) {
      positions.removeRange(position, limit);
    }
  }

  RecordDispatcher(FeedRecordRing ring) {
    this.ring = ring;
    Arrays.fill(setsByTopic, new PositionSet[0]);
    firmFlags[EventBatch.NO_FIRM] = 1;
  }

  static int getRejectionTopic(int lane) {
    return lane >= 0 && lane < Limits.MAX_LANES ? FIRST_REJECTION_TOPIC + lane : UNREAD_TOPIC;
  }

  /** Returns a member that needs {@link Member#markInUse} before each later dispatch. */
  Member addMember(int[] topics) {
    if (members.isEmpty()) {
      endPosition = ring.getEndPosition();
    }
    var member = new Member(topics);
    members.add(member);
    for (int topic : topics) {
      PositionSet[] sets = Arrays.copyOf(setsByTopic[topic], setsByTopic[topic].length + 1);
      sets[sets.length - 1] = member.positions;
      replaceSets(topic, sets);
    }
    return member;
  }

  /**
   * Removes the unused members, and dispatches the published records. One that is overwritten
   * meanwhile can go to the wrong members, but each member checks the ring after its own reads.
   */
  void dispatchRecords() {
    removeUnusedMembers();
    if (members.isEmpty()) {
      return;
    }
    long limit = ring.getEndPosition();
    for (long position = Math.max(endPosition, limit - ring.getCapacity());
        position < limit;
        position += BATCH_RECORDS) {
      int count = selectRecords(position, (int) Math.min(BATCH_RECORDS, limit - position));
      for (int index = 0; index < count; index++) {
        dispatchRecord(batch[index]);
      }
    }
    endPosition = limit;
  }

  @Override
  public void close() {
    members.forEach(member -> member.positions.close());
    members.clear();
  }

  /** Lists the records that may concern a member, without a branch, and returns their count. */
  private int selectRecords(long firstPosition, int recordCount) {
    int count = 0;
    for (int index = 0; index < recordCount; index++) {
      long header = ring.getHeader(firstPosition + index);
      int eventFlag = -FeedRecord.unpackKind(header) >>> 31;
      batch[count] = firstPosition + index;
      count +=
          firmFlags[StepBatch.unpackFirm(header)]
              | (eventFlag & firmFlags[FeedRecord.unpackMakerFirm(header)])
              | ((eventFlag ^ 1) & (FIRMLESS_TYPES >>> StepBatch.unpackType(header)));
    }
    return count;
  }

  private void dispatchRecord(long position) {
    long header = ring.getHeader(position);
    int topic = getFirmTopic(StepBatch.unpackFirm(header));
    if (FeedRecord.unpackKind(header) == RecordChunks.KIND) {
      addPosition(topic, position);
      return;
    }
    if (FeedRecord.unpackKind(header) != FeedRecord.KIND_STEP) {
      addPosition(getFirmTopic(FeedRecord.unpackMakerFirm(header)), position);
    } else if (StepBatch.unpackType(header) == OrderType.CONTROL) {
      topic = CONTROL_TOPIC;
    } else if (StepBatch.unpackType(header) == OrderType.MALFORMED) {
      long tag = ring.getWord(position, FeedRecord.ORDER_ID_WORD);
      int firm = RejectionTag.getFirm(tag);
      topic = firm < 0 ? getRejectionTopic(RejectionTag.getLane(tag)) : getFirmTopic(firm);
    }
    addPosition(topic, position);
  }

  private static int getFirmTopic(int firm) {
    if (firm < Limits.MAX_FIRMS) {
      return firm;
    }
    return firm == EventBatch.NO_FIRM ? VENUE_EVENT_TOPIC : UNREAD_TOPIC;
  }

  private void addPosition(int topic, long position) {
    for (PositionSet set : setsByTopic[topic]) {
      set.addPosition(position);
    }
  }

  private void removeUnusedMembers() {
    for (int index = members.size() - 1; index >= 0; index--) {
      Member member = members.get(index);
      if (!member.isInUse) {
        members.remove(index);
        removeFromTopics(member);
        member.positions.close();
      }
      member.isInUse = false;
    }
  }

  private void removeFromTopics(Member member) {
    for (int topic : member.topics) {
      replaceSets(
          topic,
          Arrays.stream(setsByTopic[topic])
              .filter(set -> !set.equals(member.positions))
              .toArray(PositionSet[]::new));
    }
  }

  private void replaceSets(int topic, PositionSet[] sets) {
    setsByTopic[topic] = sets;
    if (topic < Limits.MAX_FIRMS) {
      firmFlags[topic] = (byte) Math.min(1, sets.length);
    }
  }
}
