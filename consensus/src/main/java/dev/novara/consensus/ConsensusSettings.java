package dev.novara.consensus;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.GatewayRecords;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The membership, timeouts and sizes of the replication protocol. All other values derive from
 * these.
 *
 * @param electionTimeoutNanos how long a replica receives no heartbeat before it gives its pre-vote
 * @param startDelayNanos how long, times its index, a sequencer waits before it is a candidate for
 *     the first election of a cluster
 * @param sealNanos how long a step may wait for more steps to share its block
 * @param tailBytes the memory in which each sequencer and replica keeps the newest blocks
 */
public record ConsensusSettings(
    VenueSettings venue,
    List<InetSocketAddress> replicaAddresses,
    int sequencerCount,
    long electionTimeoutNanos,
    long startDelayNanos,
    long finalityBoundNanos,
    long sealNanos,
    int maxBlockSteps,
    int tailBytes) {

  public static final int DEFAULT_TAIL_BYTES = 32 << 20;

  private static final long DEFAULT_START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Each block costs every replica a flush. See journal/block-pipeline.md. */
  private static final long MAX_SEAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long MAX_SETTLE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MIN_TAIL_BLOCKS = 8;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** About twice the bytes of a step that does not compress. */
  private static final int TAIL_BYTES_PER_STEP = 80;

  public ConsensusSettings {
    replicaAddresses = List.copyOf(replicaAddresses);
    if (replicaAddresses.size() != Limits.REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "expected " + Limits.REPLICA_COUNT + " replicaAddresses, but got " + replicaAddresses);
    }
    int minTailBytes = MIN_TAIL_BLOCKS * BlockHeader.getMaxBlockBytes(maxBlockSteps);
    if (tailBytes < minTailBytes) {
      throw new IllegalArgumentException(
          "tailBytes must be at least " + minTailBytes + ", but is " + tailBytes);
    }
  }

  public static ConsensusSettings from(ClusterConfig config) {
    return new ConsensusSettings(
        config.venue(),
        config.replicas().stream().map(ClusterConfig.Replica::getAddress).toList(),
        config.sequencers().size(),
        config.electionTimeoutNanos(),
        DEFAULT_START_DELAY_NANOS,
        config.finalityBoundNanos(),
        Math.min(MAX_SEAL_NANOS, config.finalityBoundNanos() / 10),
        BlockHeader.MAX_STEPS,
        DEFAULT_TAIL_BYTES);
  }

  /** Returns the bytes after which a message takes no further block. */
  public int getBatchBytes() {
    return Math.min(MAX_BATCH_BYTES, tailBytes / 16);
  }

  /** Returns the limit of one block's gateway records. Only a tail of under 4 MiB lowers it. */
  public int getMaxRecordBytes() {
    return Math.min(
        GatewayRecords.MAX_SECTION_BYTES,
        tailBytes / MIN_TAIL_BLOCKS - BlockHeader.getMaxBlockBytes(maxBlockSteps));
  }

  public int getMaxBlockBytes() {
    return BlockHeader.getMaxBlockBytes(maxBlockSteps) + getMaxRecordBytes();
  }

  public int getMaxUnfinalizedSteps() {
    return tailBytes / TAIL_BYTES_PER_STEP;
  }

  /**
   * Returns the final steps that a standby may have yet to apply. It replays them in about 10 ms.
   */
  public int getMaxStandbyLagSteps() {
    return getMaxUnfinalizedSteps() / 2;
  }

  /** Returns the steps that take about as long to replay as a snapshot takes to write and load. */
  public long getSnapshotCostSteps() {
    return Math.max(2L * getMaxUnfinalizedSteps(), venue.bookCapacity());
  }

  /** Returns the lag above which a process gives up its book or log for a snapshot. */
  public long getMaxReplaySteps() {
    return 10 * getSnapshotCostSteps();
  }

  /**
   * Returns how long a condition must last before it moves the lead to or from a host's clients.
   */
  public long getSettleNanos() {
    return Math.min(getProgressTimeoutNanos(), MAX_SETTLE_NANOS);
  }

  /** Returns how long a replica that has the blocks may leave a standby's request unanswered. */
  public long getSourceTimeoutNanos() {
    return 4 * getSettleNanos();
  }

  public long getHeartbeatIntervalNanos() {
    return electionTimeoutNanos / 10;
  }

  public long getStatusIntervalNanos() {
    return electionTimeoutNanos / 4;
  }

  /** Returns the bytes that a replica may have been sent and not have flushed. */
  public int getMaxInFlightBytes() {
    return tailBytes / 16;
  }

  /** Returns how long a silent replica still counts as present. */
  public long getPresenceTimeoutNanos() {
    return 2 * electionTimeoutNanos;
  }

  /** Returns how long an election, a recovery or a fetch may make no progress. */
  public long getProgressTimeoutNanos() {
    return 10 * electionTimeoutNanos;
  }

  /** Returns how long a repair request is valid. The sequencer sends no other one meanwhile. */
  public long getRepairTimeoutNanos() {
    return getProgressTimeoutNanos();
  }

  /** Returns how long a connection may be silent before it is replaced. */
  public long getConnectionTimeoutNanos() {
    return 20 * electionTimeoutNanos;
  }

  /** Returns the index of the sequencer that may be a candidate for {@code epoch}. */
  public static int getEpochOwner(int epoch, int sequencerCount) {
    return Math.floorMod(epoch - 1, sequencerCount);
  }

  /** Returns the lowest epoch above {@code epoch} for which a sequencer is a candidate. */
  public static int getNextEpoch(int epoch, int sequencerIndex, int sequencerCount) {
    int nextEpoch = Math.addExact(epoch, 1 + Math.floorMod(sequencerIndex - epoch, sequencerCount));
    return Incarnations.isInitialPromise(nextEpoch) ? nextEpoch + sequencerCount : nextEpoch;
  }
}
