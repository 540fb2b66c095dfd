package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.net.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class RecordDispatcherTest {
  private static final VenueSettings VENUE = new VenueSettings(7, 40, 100);

  private final SplittableRandom random = new SplittableRandom(1);
  private final FeedRecordRing ring = new FeedRecordRing(256);
  private final RecordDispatcher dispatcher = new RecordDispatcher(ring);
  private long step;

  private final class Reader {
    final RecordRedactor redactor;
    final RecordDispatcher.Member member;
    long position = ring.getEndPosition();
    int visibleCount;
    int candidateCount;

    Reader(Principal self, FeedFilter filter) {
      var buffer = new UnsafeBuffer(new byte[FeedRecord.BYTES]);
      redactor = new RecordRedactor(new FirmAccess(VENUE, self), filter, buffer);
      member = dispatcher.addMember(redactor.listTopics());
    }

    void readRecords() {
      long limit = member.getEndPosition();
      for (long next = position; next < limit; next++) {
        boolean isCandidate = member.findCandidate(next, limit) == next;
        candidateCount += isCandidate ? 1 : 0;
        if (redactor.copyRecord(ring, next, 0) > 0) {
          visibleCount++;
          assertThat(isCandidate).as("position %d is dispatched", next).isTrue();
        }
      }
      member.consumeRange(position, limit);
      position = limit;
    }
  }

  @AfterEach
  void freeMemory() {
    dispatcher.close();
    ring.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"OWN_LANE", "OWN_LANE_AND_VENUE", "OWN_LANE_AND_REJECTIONS"})
  void everyVisibleRecordIsDispatchedAndMostOthersAreNot(FeedFilter filter) {
    ring.restart(1);
    var readers = new ArrayList<Reader>();
    for (int cycle = 0; cycle < 500; cycle++) {
      if (cycle < 14) {
        int index = cycle / 2;
        readers.add(
            new Reader(cycle % 2 == 0 ? Principal.ofFirm(index) : Principal.ofLane(index), filter));
      }
      appendRandomRecords(random.nextInt(70));
      readers.forEach(reader -> reader.member.markInUse());
      dispatcher.dispatchRecords();
      // The readers lag by different counts of records.
      for (int index = 0; index < readers.size(); index++) {
        if (cycle % (1 + index % 3) == 0) {
          readers.get(index).readRecords();
        }
      }
    }

    assertThat(readers).allMatch(reader -> reader.visibleCount > 100);
    assertThat(readers).allMatch(reader -> reader.candidateCount < step / 2);
  }

  @Test
  void newMemberReadsEveryRecordThatWasDispatchedBeforeIt() {
    ring.restart(1);
    var first = new Reader(Principal.ofFirm(0), FeedFilter.OWN_LANE);
    appendRandomRecords(200);
    dispatcher.dispatchRecords();
    var second = new Reader(Principal.ofLane(1), FeedFilter.OWN_LANE);
    second.position = first.position;

    List.of(first, second).forEach(Reader::readRecords);

    assertThat(second.candidateCount).isEqualTo(200);
  }

  private void appendRandomRecords(int count) {
    for (int index = 0; index < count; index++) {
      int firm = random.nextInt(VENUE.firmCount());
      long header =
          switch (random.nextInt(20)) {
            case 0 -> StepBatch.packHeader(firm, OrderType.CONTROL, 0);
            case 1 -> StepBatch.packHeader(0, OrderType.MALFORMED, 0);
            case 2 -> packEventHeader(EventBatch.TRADE, EventBatch.NO_FIRM, firm);
            case 3 -> packEventHeader(EventBatch.COMPLETE, firm, 0);
            case 4, 5 -> packEventHeader(EventBatch.TRADE, firm, random.nextInt(VENUE.firmCount()));
            default -> StepBatch.packHeader(firm, OrderType.LIMIT, 0);
          };
      long tag = RejectionTag.computeTag(random.nextInt(-1, VENUE.laneCount()), 0, 0, 0);
      // The price of a control step is its kind.
      ring.append(++step, header, tag, 0, random.nextInt(20), 0, 0, 0);
    }
    ring.publish(step);
  }

  private static long packEventHeader(int kind, int takerFirm, int makerFirm) {
    return (long) kind << 32 | (long) makerFirm << 16 | takerFirm;
  }
}
