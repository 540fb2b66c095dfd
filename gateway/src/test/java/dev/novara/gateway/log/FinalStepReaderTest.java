package dev.novara.gateway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.store.Json;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

final class FinalStepReaderTest {
  private static final int FIRM = 1;
  private static final long STEP = 7;
  private static final int ORDER_COUNT = 100_000;
  private static final int MAX_ENTRY_BYTES = 1 << 20;

  @Test
  @ExpectedToFail(
      value = "a firm's events of a step are one value, which the cache encodes at once",
      failure = "bytes of one entry")
  void theHeapForACloseDoesNotGrowWithItsOrders() {
    var reader = new FinalStepReader(IntStream.of(FIRM));
    var buffer = new UnsafeBuffer(new byte[FeedRecord.BYTES]);
    var event = new FeedEvent();
    event.wrap(buffer, 0);
    buffer.putLong(FeedRecord.STEP_WORD * Long.BYTES, STEP);
    buffer.putLong(
        FeedRecord.HEADER_WORD * Long.BYTES,
        EventBatch.NO_FIRM | FIRM << 16 | (long) EventBatch.CANCEL << 32);
    for (int index = 1; index <= ORDER_COUNT; index++) {
      buffer.putLong(FeedRecord.DETAIL_WORD * Long.BYTES, index);
      reader.onEvent(event);
    }
    reader.onProgress(STEP);

    assertThat(Json.encodeValue(reader.pollEntry(STEP).finalStep()).length)
        .as("bytes of one entry")
        .isLessThan(MAX_ENTRY_BYTES);
  }
}
