package dev.novara.audit.check;

import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.fix.Tag;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Recognizes the repeats that docs/fix.md permits: after a sequence reset, each unconfirmed report
 * once, with PossResend and before any report without it. The audit starts no gateway on an old
 * copy of its store, so a restart permits no repeat.
 */
final class FixRepeatFilter {
  private static final Set<String> REPORT_TYPES = Set.of("8", "9", "r");

  /** By index, the bodies of the reports that arrived since the last reset or confirmation. */
  private final SortedMap<Long, Map<Integer, String>> unconfirmedBodies = new TreeMap<>();

  /** By body, the reports that a reset may still repeat. */
  private final Map<Map<Integer, String>, Integer> repeatableCounts = new HashMap<>();

  private long reportCount;
  private long heartbeatConfirmedCount;

  /** Returns the count of reports that only a Heartbeat has confirmed before a reset. */
  long getHeartbeatConfirmedCount() {
    return heartbeatConfirmedCount;
  }

  /** Takes each message of a record's reports, and returns whether it is a permitted repeat. */
  boolean consumeRepeat(FixMessage message) {
    if (FixRecord.isLogon(message)) {
      applyLogon(FixRecord.getLogonKind(message), FixRecord.getConfirmedCount(message));
      return false;
    }
    long index = reportCount++;
    // A reject can overtake the repeats, and a status report is never repeated.
    if (!REPORT_TYPES.contains(message.getType()) || message.get(Tag.EXEC_TYPE).equals("I")) {
      return false;
    }
    Map<Integer, String> body = message.getBody();
    unconfirmedBodies.put(index, body);
    if (!message.get(Tag.POSS_RESEND).equals("Y")) {
      repeatableCounts.clear();
    }
    boolean isRepeat = repeatableCounts.containsKey(body);
    repeatableCounts.computeIfPresent(body, (_, count) -> count == 1 ? null : count - 1);
    return isRepeat;
  }

  private void applyLogon(FixRecord.LogonKind kind, long confirmedCount) {
    if (kind == FixRecord.LogonKind.RESET) {
      heartbeatConfirmedCount += unconfirmedBodies.headMap(confirmedCount).size();
      unconfirmedBodies
          .tailMap(confirmedCount)
          .values()
          .forEach(body -> repeatableCounts.merge(body, 1, Integer::sum));
    }
    if (kind != FixRecord.LogonKind.PLAIN) {
      unconfirmedBodies.clear();
    }
  }
}
