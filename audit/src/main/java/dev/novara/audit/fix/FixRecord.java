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
  /** Only the marker has this tag. It holds the recorders' clock. */
  private static final int LOGON_NANOS_TAG = 9000;

  public static boolean isLogon(FixMessage message) {
    return message.getType().equals("A");
  }

  public static long getLogonNanos(FixMessage logon) {
    return logon.getLong(LOGON_NANOS_TAG);
  }

  public void addLogon(long nowNanos) {
    FixMessage logon = FixMessage.create("A").set(LOGON_NANOS_TAG, nowNanos);
    requests.add(logon);
    reports.add(logon);
  }
}
