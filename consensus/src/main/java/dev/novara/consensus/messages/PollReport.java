package dev.novara.consensus.messages;

import dev.novara.consensus.codec.PollReportDecoder;
import dev.novara.consensus.codec.PollReportEncoder;
import dev.novara.protocol.Limits;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The firms with cancel on disconnect whose client has polled on one lane directory since the
 * sender's previous report. The replicas relay it to the sequencers.
 */
public final class PollReport {
  private static final int MAX_SILENT_INTERVALS = 0xfffe;

  private final BitSet firms = new BitSet(Limits.MAX_FIRMS);
  private final BitSet dueFirms = new BitSet(Limits.MAX_FIRMS);
  private final long[] decisionSteps = new long[Limits.MAX_LANES];
  private final int[] silentIntervals = new int[Limits.MAX_LANES];
  private long laneDirectoryId;
  private int intervalNanos;
  private long reporterId;
  private long sequence;

  /** Removes all firms, and sets the source and the time between its reports. */
  public void reset(long newLaneDirectoryId, int newIntervalNanos) {
    firms.clear();
    dueFirms.clear();
    Arrays.fill(decisionSteps, 0);
    Arrays.fill(silentIntervals, 0);
    laneDirectoryId = newLaneDirectoryId;
    intervalNanos = newIntervalNanos;
  }

  /** Returns the modifiable set of firm numbers. */
  public BitSet getFirms() {
    return firms;
  }

  /**
   * Returns the modifiable set of the firms whose client has polled after its host decided their
   * cancel. Their polls count only for a registration after {@link #getDecisionStep}.
   */
  public BitSet getDueFirms() {
    return dueFirms;
  }

  public long getDecisionStep(int lane) {
    return decisionSteps[lane];
  }

  public void setDecisionStep(int lane, long step) {
    decisionSteps[lane] = step;
  }

  public long getLaneDirectoryId() {
    return laneDirectoryId;
  }

  public int getIntervalNanos() {
    return intervalNanos;
  }

  /** Returns a lower bound of the time from the lane's last heartbeat to this report. */
  public long getSilentNanos(int lane) {
    return (long) silentIntervals[lane] * intervalNanos;
  }

  /** Rounds {@code silentNanos} down to whole intervals. A negative value counts as 0. */
  public void setSilentNanos(int lane, long silentNanos) {
    silentIntervals[lane] = Math.clamp(silentNanos / intervalNanos, 0, MAX_SILENT_INTERVALS);
  }

  /** {@code newSequence} rises by 1 with each report that the reporter sends. */
  public void setIdentity(long newReporterId, long newSequence) {
    reporterId = newReporterId;
    sequence = newSequence;
  }

  public long getReporterId() {
    return reporterId;
  }

  public long getSequence() {
    return sequence;
  }

  public void read(PollReportDecoder decoder) {
    reset(decoder.laneDirectoryId(), decoder.intervalNanos());
    setIdentity(decoder.reporterId(), decoder.sequence());
    for (int lane = 0; lane < silentIntervals.length; lane++) {
      silentIntervals[lane] = decoder.silentIntervals(lane);
    }
    boolean hasDueFirms = decoder.actingVersion() >= PollReportDecoder.dueFirmsSinceVersion();
    for (int index = 0; index < PollReportDecoder.firmsLength(); index++) {
      addWord(firms, index, decoder.firms(index));
      addWord(dueFirms, index, hasDueFirms ? decoder.dueFirms(index) : 0);
    }
    for (int lane = 0; lane < decisionSteps.length && hasDueFirms; lane++) {
      decisionSteps[lane] = decoder.decisionSteps(lane);
    }
  }

  public void write(MessageWriter writer) {
    PollReportEncoder encoder =
        writer.beginPollReport().laneDirectoryId(laneDirectoryId).intervalNanos(intervalNanos);
    encoder.reporterId(reporterId).sequence(sequence);
    for (int lane = 0; lane < silentIntervals.length; lane++) {
      encoder.silentIntervals(lane, silentIntervals[lane]);
      encoder.decisionSteps(lane, decisionSteps[lane]);
    }
    for (int index = 0; index < PollReportEncoder.firmsLength(); index++) {
      encoder.firms(index, getWord(firms, index));
      encoder.dueFirms(index, getWord(dueFirms, index));
    }
  }

  private static void addWord(BitSet set, int wordIndex, long word) {
    for (long rest = word; rest != 0; rest &= rest - 1) {
      set.set(wordIndex * Long.SIZE + Long.numberOfTrailingZeros(rest));
    }
  }

  private static long getWord(BitSet set, int wordIndex) {
    long word = 0;
    for (int firm = set.nextSetBit(wordIndex * Long.SIZE);
        firm >= 0 && firm / Long.SIZE == wordIndex;
        firm = set.nextSetBit(firm + 1)) {
      word |= 1L << firm;
    }
    return word;
  }
}
