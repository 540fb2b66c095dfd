package dev.novara.sequencer.ingress;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Limits;
import dev.novara.protocol.ingress.GatewayFault;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressShards;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * All memory that the replication thread shares with the ingress threads. The public methods belong
 * to the replication thread.
 *
 * <p>The <i>epoch word</i> is the epoch in which sessions can be bound, and after its end the
 * negated epoch. The sequencer starts no epoch until each ingress thread has acknowledged the end
 * of the previous one. A paused thread could otherwise publish a request whose client has long
 * taken it for BUSY.
 */
public final class IngressExchange {
  private static final int WORDS_PER_PADDED_LINE = 16;

  // The first line belongs to the replication thread, and each further one to a shard.
  private static final int EPOCH_WORD = WORDS_PER_PADDED_LINE;
  private static final int FINAL_STEP = EPOCH_WORD + 1;
  private static final int ACKNOWLEDGED_WORD = 0;
  private static final int REACHES_GATEWAY = 1;
  private static final int CYCLE_COUNT = 2;
  private static final int REACHES_ALL_GATEWAYS = 3;
  private static final int GATEWAY_MASKS = 4;

  private static final long NO_POLL = Long.MAX_VALUE;

  private final IngressShards shards;
  private final RecordExchange records;
  private final DueCancelExchange dueCancels;
  private final AtomicLongArray words;
  private final AtomicLongArray liveFirms = new AtomicLongArray(IngressMessages.FIRM_SET_WORDS);

  /** By firm: the least silence that a gateway has reported since the last drain. */
  private final AtomicLongArray silentNanos = new AtomicLongArray(Limits.MAX_FIRMS);

  private final MisroutedReservations misroutedReservations = new MisroutedReservations();
  private final Queue<Fence> fences = new ConcurrentLinkedQueue<>();
  private final long[] cycleCounts;
  private final long[] advanceNanos;
  private volatile boolean isRebuilding;
  private volatile long incarnation;
  private EpochHistory finalHistory = EpochHistory.EMPTY;

  public IngressExchange(IngressShards shards, RecordExchange records) {
    this.records = records;
    this.shards = shards;
    dueCancels = new DueCancelExchange(shards);
    words = new AtomicLongArray((shards.shardCount() + 3) * WORDS_PER_PADDED_LINE);
    cycleCounts = new long[shards.shardCount()];
    advanceNanos = new long[shards.shardCount()];
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      silentNanos.setPlain(firm, NO_POLL);
    }
  }

  public RecordExchange getRecords() {
    return records;
  }

  public DueCancelExchange getDueCancels() {
    return dueCancels;
  }

  /** Returns one bit for each network lane. */
  public long getLaneMask() {
    return shards.laneMask();
  }

  /**
   * {@code epoch} is 0 unless its start is final and the round thread serves it. It can return
   * after a 0, if the quorum does.
   */
  public void publishEpoch(int epoch, long finalStep) {
    long epochWord = epoch != 0 ? epoch : -Math.abs(words.getPlain(EPOCH_WORD));
    // The ingress threads poll this line, so it is written only after a change.
    if (epoch != 0 && finalStep != words.getPlain(FINAL_STEP)) {
      words.setRelease(FINAL_STEP, finalStep);
    }
    if (epochWord != words.getPlain(EPOCH_WORD)) {
      words.setRelease(EPOCH_WORD, epochWord);
    }
  }

  /** Call it before {@link #publishEpoch}, so that no epoch is stated without its incarnation. */
  @SuppressWarnings("ReferenceEquality") // It is called in each duty cycle.
  public void publishIncarnation(EpochHistory newFinalHistory) {
    if (newFinalHistory != finalHistory && newFinalHistory.getLastEpoch() != 0) {
      finalHistory = newFinalHistory;
      incarnation = finalHistory.getIncarnation(finalHistory.getLastEpoch());
    }
  }

  /** Returns whether no ingress thread can still publish a request of an earlier epoch. */
  public boolean isEpochEndAcknowledged() {
    long epochWord = words.getPlain(EPOCH_WORD);
    for (int shard = 0; shard < shards.shardCount(); shard++) {
      if (epochWord > 0 || words.getAcquire(getIndex(shard, ACKNOWLEDGED_WORD)) != epochWord) {
        return false;
      }
    }
    return true;
  }

  /** Returns the network lanes if each shard has a link to a running gateway, and otherwise 0. */
  public long getReachedLaneMask() {
    for (int shard = 0; shard < shards.shardCount(); shard++) {
      if (words.getAcquire(getIndex(shard, REACHES_GATEWAY)) == 0) {
        return 0;
      }
    }
    return shards.laneMask();
  }

  /** Returns the network lanes whose shard gets the reports of every gateway. */
  public long getFullyReportedLaneMask() {
    long mask = 0;
    for (int shard = 0; shard < shards.shardCount(); shard++) {
      if (words.getAcquire(getIndex(shard, REACHES_ALL_GATEWAYS)) != 0) {
        mask |= shards.getLaneMask(shard);
      }
    }
    return mask;
  }

  /**
   * Returns one bit for each of the first 64 gateways that has the {@link GatewayFault} with the
   * index {@code faultIndex} on any shard.
   */
  public long getGatewayMask(int faultIndex) {
    long mask = 0;
    for (int shard = 0; shard < shards.shardCount(); shard++) {
      mask |= words.getAcquire(getIndex(shard, GATEWAY_MASKS + faultIndex));
    }
    return mask;
  }

  /** Returns the earliest time at which a call has seen the latest cycle of an ingress thread. */
  public long sampleAdvanceNanos(long nowNanos) {
    long oldestNanos = nowNanos;
    for (int shard = 0; shard < cycleCounts.length; shard++) {
      long count = words.getAcquire(getIndex(shard, CYCLE_COUNT));
      if (count != cycleCounts[shard] || count == 0) {
        cycleCounts[shard] = count;
        advanceNanos[shard] = nowNanos;
      }
      oldestNanos = Math.min(oldestNanos, advanceNanos[shard]);
    }
    return oldestNanos;
  }

  /** Returns the requests for fences. The ingress threads add at most one for each firm. */
  public Queue<Fence> getFences() {
    return fences;
  }

  /**
   * Adds to {@code firms} those that a gateway has reported since the last call, and stores the
   * time since each one's poll in {@code silentNanosByFirm}.
   */
  public void drainPolls(BitSet firms, long[] silentNanosByFirm) {
    for (int index = 0; index < liveFirms.length(); index++) {
      long word = liveFirms.get(index) == 0 ? 0 : liveFirms.getAndSet(index, 0);
      for (; word != 0; word &= word - 1) {
        int firm = index * Long.SIZE + Long.numberOfTrailingZeros(word);
        silentNanosByFirm[firm] = silentNanos.getAndSet(firm, NO_POLL);
        firms.set(firm, silentNanosByFirm[firm] != NO_POLL);
      }
    }
  }

  /** Sets whether the book is before a final step that it had already applied. */
  public void setRebuilding(boolean isNowRebuilding) {
    if (isRebuilding != isNowRebuilding) {
      isRebuilding = isNowRebuilding;
    }
  }

  MisroutedReservations getMisroutedReservations() {
    return misroutedReservations;
  }

  boolean isRebuilding() {
    return isRebuilding;
  }

  long getIncarnation() {
    return incarnation;
  }

  long getEpochWord() {
    return words.getAcquire(EPOCH_WORD);
  }

  /**
   * The result belongs to the epoch that the caller has last seen and not acknowledged as ended.
   */
  long getFinalStep() {
    return words.getAcquire(FINAL_STEP);
  }

  void acknowledgeEpochWord(int shard, long epochWord) {
    words.setRelease(getIndex(shard, ACKNOWLEDGED_WORD), epochWord);
  }

  void publishCycle(int shard, boolean reachesGateway, boolean reachesAllGateways) {
    words.setRelease(getIndex(shard, REACHES_ALL_GATEWAYS), reachesAllGateways ? 1 : 0);
    words.setRelease(getIndex(shard, REACHES_GATEWAY), reachesGateway ? 1 : 0);
    int index = getIndex(shard, CYCLE_COUNT);
    words.setRelease(index, words.getPlain(index) + 1);
  }

  /** A gateway of which the sequencer does not know has no link either. */
  void publishGatewayMasks(int shard, GatewayLink[] links) {
    for (int faultIndex = 0; faultIndex < GatewayFault.COUNT; faultIndex++) {
      long mask = 0;
      for (int index = 0; index < Long.SIZE; index++) {
        long faultBits =
            index < links.length && links[index].isOpen()
                ? links[index].getFaultBits()
                : GatewayFault.NO_LINK.getBit();
        mask |= (faultBits >>> faultIndex & 1) << index;
      }
      words.setRelease(getIndex(shard, GATEWAY_MASKS + faultIndex), mask);
    }
  }

  void addPoll(int firm, long newSilentNanos) {
    silentNanos.getAndAccumulate(firm, newSilentNanos, Math::min);
    liveFirms.getAndAccumulate(firm / Long.SIZE, 1L << firm, (first, second) -> first | second);
  }

  private static int getIndex(int shard, int offset) {
    return (shard + 2) * WORDS_PER_PADDED_LINE + offset;
  }
}
