package dev.novara.sequencer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PollReportFilterTest {
  private final PollReportFilter filter = new PollReportFilter();

  @Test
  void dropsCopiesButNoReportThatWasOvertaken() {
    assertThat(LongStream.of(2, 3, 2, 3, 1, 5, 4, 5, 6).filter(n -> filter.recordArrival(7, n)))
        .containsExactly(2L, 3L, 1L, 5L, 4L, 6L);
  }

  @Test
  void eachReporterHasItsOwnSequence() {
    for (long reporterId = 0; reporterId < 200; reporterId++) {
      assertThat(filter.recordArrival(reporterId, 0)).isTrue();
      assertThat(filter.recordArrival(reporterId, 0)).isFalse();
    }
  }
}
