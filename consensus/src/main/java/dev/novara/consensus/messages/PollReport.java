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
  private final int[] silentIntervals = new int[Limits.MAX_LANES];
  private long laneDirectoryId;
  private int intervalNanos;
  private long reporterId;
  private long sequence;

  /** Removes all firms, and sets the source and the time between its reports. */
  public void reset(long newLaneDirectoryId, int newIntervalNanos) {
    firms.clear();
    Arrays.fill(silentIntervals, 0);
    laneDirectoryId = newLaneDirectoryId;
    intervalNanos = newIntervalNanos;
  }

  /** Returns the modifiable set of firm numbers. */
  public BitSet getFirms() {
    return firms;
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
    for (int index = 0; index < PollReportDecoder.firmsLength(); index++) {
      for (long word = decoder.firms(index); word != 0; word &= word - 1) {
        firms.set(index * Long.SIZE + Long.numberOfTrailingZeros(word));
      }
    }
  }

  public void write(MessageWriter writer) {
    PollReportEncoder encoder =
        writer.beginPollReport().laneDirectoryId(laneDirectoryId).intervalNanos(intervalNanos);
    encoder.reporterId(reporterId).sequence(sequence);
    for (int lane = 0; lane < silentIntervals.length; lane++) {
      encoder.silentIntervals(lane, silentIntervals[lane]);
    }
    int firm = firms.nextSetBit(0);
    for (int index = 0; index < PollReportEncoder.firmsLength(); index++) {
      long word = 0;
      for (; firm >= 0 && firm / Long.SIZE == index; firm = firms.nextSetBit(firm + 1)) {
        word |= 1L << firm;
      }
      encoder.firms(index, word);
    }
  }
}
