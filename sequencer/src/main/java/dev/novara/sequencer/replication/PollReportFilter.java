package dev.novara.sequencer.replication;

/**
 * Recognizes the copies of a poll report. Each replica relays one, and a late copy would count as a
 * new poll. A report that may not have arrived before is never taken for a copy.
 */
final class PollReportFilter {
  private static final int MAX_REPORTER_COUNT = 64;

  private final long[] reporterIds = new long[MAX_REPORTER_COUNT];

  /** By reporter: all sequence numbers from its first to its last one have arrived. */
  private final long[] firstSequences = new long[MAX_REPORTER_COUNT];

  private final long[] lastSequences = new long[MAX_REPORTER_COUNT];
  private long addedCount;

  /** Records the arrival of a report, and returns false if it is known to have arrived before. */
  boolean recordArrival(long reporterId, long sequence) {
    for (int index = 0; index < Math.min(addedCount, MAX_REPORTER_COUNT); index++) {
      if (reporterIds[index] == reporterId) {
        if (sequence <= lastSequences[index]) {
          return sequence < firstSequences[index];
        }
        if (sequence > lastSequences[index] + 1) {
          firstSequences[index] = sequence;
        }
        lastSequences[index] = sequence;
        return true;
      }
    }
    int index = (int) (addedCount++ % MAX_REPORTER_COUNT);
    reporterIds[index] = reporterId;
    firstSequences[index] = sequence;
    lastSequences[index] = sequence;
    return true;
  }
}
