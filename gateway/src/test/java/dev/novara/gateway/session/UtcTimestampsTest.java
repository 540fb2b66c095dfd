package dev.novara.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.FieldConvertError;
import quickfix.UtcTimestampPrecision;
import quickfix.field.SendingTime;
import quickfix.field.converter.UtcTimestampConverter;

final class UtcTimestampsTest {
  @Test
  void convertsAsQuickFixDoes() throws FieldConvertError {
    var random = new Random(1);
    for (int count = 0; count < 20_000; count++) {
      var time =
          LocalDateTime.ofEpochSecond(
              random.nextLong(-62_000_000_000L, 253_000_000_000L),
              random.nextInt(1_000_000_000),
              ZoneOffset.UTC);
      assertThat(UtcTimestamps.formatMillis(time))
          .isEqualTo(UtcTimestampConverter.convert(time, UtcTimestampPrecision.MILLIS));
      String picos = UtcTimestampConverter.convert(time, UtcTimestampPrecision.NANOS) + "987";
      for (int length : new int[] {17, 21, 24, 27, 30}) {
        String text = picos.substring(0, length);
        assertThat(UtcTimestamps.parseTime(text))
            .isEqualTo(UtcTimestampConverter.convertToLocalDateTime(text));
      }
    }
  }

  /** A provisional notice is cloned. */
  @Test
  void anOutgoingMessageKeepsItsSendingTimeInAClone() {
    var message = new OutgoingMessage();
    var time = LocalDateTime.of(2027, 1, 2, 3, 4, 5, 6_000_000);
    message.getHeader().setUtcTimeStamp(SendingTime.FIELD, time, UtcTimestampPrecision.MILLIS);
    assertThat(message.clone().toString()).contains("52=20270102-03:04:05.006\u0001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "20270230-10:00:00",
        "20270110-24:00:00",
        "20261231-23:59:60",
        "00000110-10:00:00",
        "20270110 10:00:00",
        "20270110-10:00:00.",
        "20270110-10:00:00.12",
        "20270110-10:00:00.1234",
        "20270110-10:00:00,123",
        "20270110-10:00:00.12a",
        "20270110010:00:00.123",
        "20270110-10:00:00.123456789012345"
      })
  void parsesNoIrregularTime(String text) {
    assertThat(UtcTimestamps.parseTime(text)).isNull();
  }
}
