package dev.novara.gateway.session;

import java.time.LocalDateTime;
import quickfix.Message;
import quickfix.UtcTimestampPrecision;

/** A message whose SendingTime is formatted by {@link UtcTimestamps}. */
public final class OutgoingMessage extends Message {
  private static final long serialVersionUID = 1;

  private static final class OutgoingHeader extends Header {
    private static final long serialVersionUID = 1;

    @Override
    public void setUtcTimeStamp(int tag, LocalDateTime time, UtcTimestampPrecision precision) {
      if (precision == UtcTimestampPrecision.MILLIS) {
        setString(tag, UtcTimestamps.formatMillis(time));
      } else {
        super.setUtcTimeStamp(tag, time, precision);
      }
    }
  }

  /** {@link #clone} calls it by reflection. */
  public OutgoingMessage() {}

  @Override
  protected Header newHeader() {
    return new OutgoingHeader();
  }
}
