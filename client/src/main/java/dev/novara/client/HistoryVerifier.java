package dev.novara.client;

import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.client.recovery.KnownHistory;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.lane.FinalityRecord;
import java.nio.ByteBuffer;
import org.agrona.BufferUtil;

/**
 * Checks the finality of a feed subscription against a stored {@link ResumePoint}, and creates the
 * later points. It needs no lane directory. One thread uses it.
 */
public final class HistoryVerifier {
  private final ByteBuffer memory = ByteBuffer.allocateDirect(KnownHistory.SIZE_BYTES);
  private final KnownHistory knownHistory = new KnownHistory(BufferUtil.address(memory));
  private final long clusterId;
  private final long lastUsedStep;
  private EpochHistory verifiedHistory = EpochHistory.EMPTY;
  private long verifiedStep = -1;

  /**
   * Starts with the history of {@code point}.
   *
   * @param lastUsedStep the last step that the program has acted on; the venue may have lost later
   *     ones
   */
  public HistoryVerifier(ResumePoint point, long lastUsedStep) {
    clusterId = point.clusterId;
    this.lastUsedStep = lastUsedStep;
    if (point.history.length > 0) {
      knownHistory.load(point.history);
    }
    knownHistory.truncate(lastUsedStep);
  }

  /**
   * Takes the arguments of {@link dev.novara.client.feed.FeedListener#onFinality}.
   *
   * @throws HistoryDivergedException if {@code history} lacks a step that was used or verified
   */
  public void verifyFinality(long finalStep, EpochHistory history) {
    if (!history.equals(verifiedHistory)) {
      for (int index = 0; index < history.entries().size(); index++) {
        EpochHistory.Entry entry = history.entries().get(index);
        knownHistory.verifyEpoch(index, FinalityRecord.packEpoch(entry), entry.firstStep());
      }
      verifiedHistory = history;
    }
    knownHistory.verifyPosition(history.entries().size(), finalStep);
    if (finalStep >= lastUsedStep && history.entries().size() == knownHistory.getEpochCount()) {
      verifiedStep = Math.max(verifiedStep, finalStep);
      knownHistory.advanceFinalStep(finalStep);
    }
  }

  /**
   * Checks the last history of {@link #verifyFinality} as that of the running venue. Call it while
   * the feed {@linkplain dev.novara.client.feed.FeedClient#isCurrent is current}.
   *
   * @throws HistoryDivergedException if that history ends before the oldest known epoch
   */
  public void verifyCurrentHistory() {
    knownHistory.verifyCurrentEpochCount(verifiedHistory.entries().size());
  }

  /** Returns the last final step, or -1 until a replica has had every used step. */
  public long getVerifiedStep() {
    return verifiedStep;
  }

  /** Returns the point of {@code step}, with the history of every used or verified step. */
  public ResumePoint getResumePoint(long step) {
    return new ResumePoint(step, clusterId, knownHistory.encode());
  }
}
