package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryQueueTest {
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"10, 30", "3600000, 1000"})
  void pauseAfterAQueryIsThreeTimesItsDurationUpToASecond(long queryMillis, long pauseMillis) {
    var queue = new QueryQueue(() -> nowNanos);
    queue.submitQuery(
        new Query(
            0,
            () -> {
              nowNanos += TimeUnit.MILLISECONDS.toNanos(queryMillis);
              return new byte[0];
            }));
    queue.submitQuery(new Query(0, () -> new byte[0]));
    assertThat(queue.runQuery(0)).isOne();

    nowNanos += TimeUnit.MILLISECONDS.toNanos(pauseMillis) - 1;
    assertThat(queue.runQuery(0)).isZero();
    nowNanos++;
    assertThat(queue.runQuery(0)).isOne();
  }
}
