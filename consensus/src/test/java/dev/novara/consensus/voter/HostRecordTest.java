package dev.novara.consensus.voter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.log.LogTail;
import dev.novara.protocol.EpochHistory;
import java.util.ArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class HostRecordTest {
  @Test
  void aKillDuringAnUpdateLeavesAWholeRecord() {
    var images = new ArrayList<byte[]>();
    var record =
        new HostRecord(
            new UnsafeBuffer(new byte[HostRecord.BYTES]) {
              @Override
              public void putInt(int index, int value) {
                super.putInt(index, value);
                images.add(byteArray().clone());
              }
            });
    record.update(1, EpochHistory.EMPTY, 0, true);
    images.clear();

    record.update(2, EpochHistory.EMPTY, 0, true);
    record.update(3, EpochHistory.EMPTY, 0, true);

    var tail = new LogTail(1 << 15);
    assertThat(images)
        .isNotEmpty()
        .extracting(image -> new HostRecord(new UnsafeBuffer(image)).compareDisk(3, tail))
        .containsOnly(HostRecord.Finding.VERIFIED);
  }
}
