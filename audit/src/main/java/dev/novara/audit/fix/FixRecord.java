package dev.novara.audit.fix;

import java.util.List;

/**
 * What one firm sent and received, in order. Both lists have a marker for each confirmed Logon.
 *
 * @param reports has a session-level Reject with the ClOrdID of the request that it refers to
 * @param sessionViolations describes each breach of the session protocol
 */
public record FixRecord(
    int firm, List<FixMessage> requests, List<FixMessage> reports, List<String> sessionViolations) {
  /** Only the marker has these tags. They hold the recorders' clock. */
  private static final int LOGON_NANOS_TAG = 9000;

  private static final int LOGON_REQUEST_NANOS_TAG = 9001;

  public static boolean isLogon(FixMessage message) {
    return message.getType().equals("A");
  }

  public static long getLogonNanos(FixMessage logon) {
    return logon.getLong(LOGON_NANOS_TAG);
  }

  public static long getLogonRequestNanos(FixMessage logon) {
    return logon.getLong(LOGON_REQUEST_NANOS_TAG);
  }

  public void addLogon(long requestNanos, long nowNanos) {
    FixMessage logon =
        FixMessage.create("A")
            .set(LOGON_NANOS_TAG, nowNanos)
            .set(LOGON_REQUEST_NANOS_TAG, requestNanos);
    requests.add(logon);
    reports.add(logon);
  }
}
