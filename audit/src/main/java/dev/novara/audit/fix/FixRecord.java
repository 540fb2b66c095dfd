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
  /** What a Logon means for the reports that precede it. */
  public enum LogonKind {
    PLAIN,
    /** It has ResetSeqNumFlag, so the gateway repeats the unconfirmed reports. */
    RESET,
    /** Its NextExpectedMsgSeqNum left no gap, or the last Logout has confirmed the reports. */
    CONFIRMING
  }

  /** Only the marker has these tags. The first two hold the recorders' clock. */
  private static final int LOGON_NANOS_TAG = 9000;

  private static final int LOGON_REQUEST_NANOS_TAG = 9001;
  private static final int LOGON_KIND_TAG = 9002;
  private static final int LOGON_GATEWAY_TAG = 9003;
  private static final int CONFIRMED_COUNT_TAG = 9004;

  public static boolean isLogon(FixMessage message) {
    return message.getType().equals("A");
  }

  public static long getLogonNanos(FixMessage logon) {
    return logon.getLong(LOGON_NANOS_TAG);
  }

  public static long getLogonRequestNanos(FixMessage logon) {
    return logon.getLong(LOGON_REQUEST_NANOS_TAG);
  }

  /** A record of an earlier release has no kinds, so any of its Logons can be a reset. */
  public static LogonKind getLogonKind(FixMessage logon) {
    return LogonKind.valueOf(logon.fields().getOrDefault(LOGON_KIND_TAG, LogonKind.RESET.name()));
  }

  public static int getLogonGatewayIndex(FixMessage logon) {
    return logon.getInt(LOGON_GATEWAY_TAG);
  }

  /** Returns how many of the first reports, without the markers, a Heartbeat has confirmed. */
  public static long getConfirmedCount(FixMessage logon) {
    return logon.getLong(CONFIRMED_COUNT_TAG);
  }

  public void addLogon(long requestNanos, long nowNanos, LogonKind kind, int gatewayIndex) {
    addLogon(requestNanos, nowNanos, kind, gatewayIndex, 0);
  }

  public void addLogon(
      long requestNanos, long nowNanos, LogonKind kind, int gatewayIndex, long confirmedCount) {
    FixMessage logon =
        FixMessage.create("A")
            .set(LOGON_NANOS_TAG, nowNanos)
            .set(LOGON_REQUEST_NANOS_TAG, requestNanos)
            .set(LOGON_KIND_TAG, kind)
            .set(LOGON_GATEWAY_TAG, gatewayIndex)
            .set(CONFIRMED_COUNT_TAG, confirmedCount);
    requests.add(logon);
    reports.add(logon);
  }
}
