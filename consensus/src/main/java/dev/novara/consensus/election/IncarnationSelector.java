package dev.novara.consensus.election;

import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.log.SequencerLog;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.consensus.session.ReplicaSession.Membership;
import dev.novara.consensus.voter.StatusChangeDetector;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.RestoreIds;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the {@link Incarnations incarnation} that three replicas share, and marks its members.
 * Epoch numbers and logs compare only within one incarnation, so a sequencer takes no grant, block
 * or final position from any other replica. It only asks that replica to join.
 *
 * <p>A replica that lacks the incarnation's first epoch is classified by its {@link RestoreIds
 * restore id}. Only for a directory of release 0.6.0, which has none, do the counts of replicas
 * decide.
 */
public final class IncarnationSelector {
  /** {@code firstEntry} is null while no first epoch of {@code generation} is established. */
  private record Incarnation(int generation, EpochHistory.@Nullable Entry firstEntry) {}

  /**
   * What a replica's last status says about its incarnation.
   *
   * @param hasSteps whether the log has a step of that incarnation, whose first epoch is then final
   * @param statusCount the session's count of statuses at that time
   */
  private record Disk(
      ReplicaSession session,
      Incarnation incarnation,
      long restoreId,
      boolean hasSteps,
      long statusCount) {
    static Disk of(ReplicaSession session) {
      int generation = Incarnations.getGeneration(session.getPromisedEpoch());
      EpochHistory.Entry first = session.getHistory().findFirstEntry(generation);
      return new Disk(
          session,
          new Incarnation(generation, first),
          session.getRestoreId(),
          first != null && session.getLastStep() >= first.firstStep(),
          session.getStatusCount());
    }

    long getOwnEntry() {
      return RestoreIds.getEntry(restoreId, session.getReplicaIndex());
    }

    boolean isUnused() {
      return Incarnations.isInitialPromise(session.getPromisedEpoch());
    }

    boolean isMarkedEmpty() {
      return session.getReportedState() == ReplicaState.EMPTY;
    }
  }

  private static final int MINORITY_SIZE = Limits.REPLICA_COUNT - Limits.QUORUM_SIZE;

  private final ReplicaSession[] sessions;
  private final SequencerLog log;
  private List<Disk> disks = List.of();
  private @Nullable Incarnation selected;

  /** The incarnation of three replicas, if it lacks what the sequencer knows as final. */
  private @Nullable Incarnation contradicting;

  private boolean acceptsDataLoss;
  private final StatusChangeDetector[] changeDetectors;

  /** The final history of the last update, or null if that update changed the selection. */
  private @Nullable EpochHistory settledFinalHistory;

  public IncarnationSelector(ReplicaSession[] sessions, SequencerLog log) {
    this.sessions = sessions;
    this.log = log;
    changeDetectors =
        Arrays.stream(sessions).map(StatusChangeDetector::new).toArray(StatusChangeDetector[]::new);
  }

  /**
   * Classifies the connected replicas. The selection stays while no other has enough members.
   *
   * @throws NovaraException if the incarnation of three replicas lacks what the sequencer knows as
   *     final
   */
  public void update(boolean isDataLossAccepted) {
    if (!pollChange() && acceptsDataLoss == isDataLossAccepted) {
      if (contradicting != null) {
        checkContradiction(contradicting);
      }
      return;
    }
    contradicting = null;
    settledFinalHistory = log.getFinalHistory();
    acceptsDataLoss = isDataLossAccepted;
    disks =
        Arrays.stream(sessions)
            .filter(session -> session.getConnection() != null)
            .map(Disk::of)
            .toList();
    Incarnation candidate = findCandidate();
    if (candidate != null && !candidate.equals(selected)) {
      if (!contradictsFinalHistory(candidate)) {
        selected = candidate;
        settledFinalHistory = null;
      } else if (countHolders(candidate) >= Limits.QUORUM_SIZE) {
        contradicting = candidate;
      }
    }
    Incarnation current = selected;
    for (Disk disk : disks) {
      disk.session.setMembership(
          current == null ? Membership.UNKNOWN : classifyDisk(disk, current),
          current != null && !hasTrustedVotes(disk, current));
    }
  }

  /** A silent replica can have been rebuilt, so each holder must have repeated its status. */
  private void checkContradiction(Incarnation incarnation) {
    long holderCount =
        countDisks(
            disk ->
                disk.incarnation.equals(incarnation)
                    && disk.session.getStatusCount() > disk.statusCount);
    if (holderCount >= Limits.QUORUM_SIZE) {
      throw log.createLostHistoryException();
    }
  }

  /** Selects the incarnation that the won {@code epoch} begins, if it is of a later generation. */
  public void onElectionWon(int epoch) {
    if (Incarnations.getGeneration(epoch) > getGeneration()) {
      selected = new Incarnation(Incarnations.getGeneration(epoch), null);
    }
    settledFinalHistory = null;
    update(false);
  }

  @SuppressWarnings("ReferenceEquality") // The history is immutable, and equals is linear.
  private boolean pollChange() {
    boolean hasChanged = settledFinalHistory != log.getFinalHistory();
    for (StatusChangeDetector detector : changeDetectors) {
      hasChanged |= detector.pollChange();
    }
    return hasChanged;
  }

  /** Returns the promise above which a forced election must take its epoch. */
  public int getForcedPromise() {
    // An earlier attempt may have left the granters in a generation that has no block yet.
    return Incarnations.getInitialPromise(
        getGeneration() > 0 && isFirstElection() ? getGeneration() : getGeneration() + 1);
  }

  /**
   * Returns the restore id for an election of {@code epoch}. In a first election, the boot id
   * supplies the entry of a replica for which no member has one.
   */
  public long createRestoreId(int epoch) {
    int generation = Incarnations.getGeneration(epoch);
    if (generation == 0) {
      return RestoreIds.NONE;
    }
    List<Disk> members =
        disks.stream()
            .filter(disk -> disk.session.isMember() && disk.incarnation.generation == generation)
            .toList();
    List<Disk> holders =
        members.stream().filter(disk -> disk.incarnation.firstEntry != null).toList();
    if (!holders.isEmpty()) {
      return mergeRestoreIds(holders.stream());
    }
    long restoreId = mergeRestoreIds(members.stream());
    for (Disk disk : disks) {
      restoreId =
          RestoreIds.fillEntries(
              restoreId,
              RestoreIds.createEntry(disk.session.getReplicaIndex(), disk.session.getBootId()));
    }
    return restoreId;
  }

  private static long mergeRestoreIds(Stream<Disk> sources) {
    return sources.mapToLong(Disk::restoreId).reduce(RestoreIds.NONE, RestoreIds::fillEntries);
  }

  /**
   * Without a first epoch, each disk contributes only its own entry, so that a minority cannot
   * impose its id.
   */
  private long findRestoreId(Incarnation incarnation) {
    if (incarnation.firstEntry != null) {
      return mergeRestoreIds(disks.stream().filter(disk -> disk.incarnation.equals(incarnation)));
    }
    return disks.stream()
        .filter(
            disk -> disk.incarnation.generation == incarnation.generation && !disk.isMarkedEmpty())
        .mapToLong(Disk::getOwnEntry)
        .reduce(RestoreIds.NONE, RestoreIds::fillEntries);
  }

  /** Returns whether no replica shows that an election of this incarnation has been won. */
  public boolean isFirstElection() {
    return selected != null && isFirstElection(selected);
  }

  /** Returns whether the replica can join, so that the next epoch must exceed its promise. */
  public boolean isPromiseRelevant(ReplicaSession session) {
    if (session.isMember()) {
      return true;
    }
    Disk disk = Disk.of(session);
    return selected != null && disk.incarnation.generation == getGeneration() && !disk.hasSteps;
  }

  private int getGeneration() {
    return selected == null ? 0 : selected.generation;
  }

  private @Nullable Incarnation findCandidate() {
    Incarnation current = selected;
    if (current != null
        && current.firstEntry != null
        && countHolders(current) >= Limits.QUORUM_SIZE
        && hasQuorum(current)) {
      return current;
    }
    List<Incarnation> established =
        disks.stream()
            .map(Disk::incarnation)
            .filter(this::isEstablished)
            .sorted(
                Comparator.comparingInt(Incarnation::generation)
                    .thenComparingLong(this::countHolders)
                    .reversed())
            .toList();
    for (Incarnation incarnation : established) {
      if (isAmbiguous(incarnation, established)) {
        if (acceptsDataLoss) {
          // A forced election would guess, so it waits until the operator has emptied one.
          selected = null;
        }
        return null;
      }
      // Its steps prevent the first election that the selected replicas could otherwise hold.
      boolean isPreventing =
          current != null
              && current.equals(new Incarnation(incarnation.generation, null))
              && hasQuorum(current);
      if (isPreventing || hasQuorum(incarnation)) {
        return incarnation;
      }
    }
    return disks.stream()
        .map(disk -> new Incarnation(disk.incarnation.generation, null))
        .filter(
            pending ->
                established.stream().noneMatch(other -> other.generation == pending.generation))
        .filter(this::hasQuorum)
        // Empty replicas can be a generation ahead of the survivor of an interrupted forced
        // election.
        .max(
            Comparator.<Incarnation>comparingLong(
                    pending -> acceptsDataLoss ? findLastStep(pending) : 0)
                .thenComparingInt(Incarnation::generation))
        .orElse(null);
  }

  /**
   * A first epoch with steps was final on three replicas. It is established unless three replicas
   * of its generation can be of another restore. Generation 0 has no restore.
   */
  private boolean isEstablished(Incarnation incarnation) {
    if (incarnation.firstEntry == null) {
      return false;
    }
    long holderCount = countHolders(incarnation);
    long restoreId = findRestoreId(incarnation);
    long otherCount =
        countDisks(
            disk ->
                disk.incarnation.generation == incarnation.generation
                    && !disk.incarnation.equals(incarnation)
                    && !RestoreIds.areOfSameRestore(disk.restoreId, restoreId)
                    && (!disk.hasSteps
                        || RestoreIds.areOfDifferentRestores(disk.restoreId, restoreId))
                    && !disk.isMarkedEmpty()
                    // A replica that was formatted by mistake is no evidence of a new cluster.
                    && disk.session.getPromisedEpoch() > 0);
    boolean hasSteps =
        countDisks(disk -> disk.hasSteps && disk.incarnation.equals(incarnation)) > 0;
    return holderCount >= Limits.QUORUM_SIZE
        || (hasSteps && (incarnation.generation == 0 || otherCount <= MINORITY_SIZE));
  }

  /** Replicas without a first epoch could belong to either of two restores of one backup. */
  private boolean isAmbiguous(Incarnation incarnation, List<Incarnation> established) {
    return countHolders(incarnation) < Limits.QUORUM_SIZE
        && established.stream()
            .anyMatch(
                other -> other.generation == incarnation.generation && !other.equals(incarnation));
  }

  private boolean hasQuorum(Incarnation incarnation) {
    if (acceptsDataLoss) {
      return countDisks(disk -> isMember(disk, incarnation)) >= Limits.QUORUM_SIZE;
    }
    // A replica without the first epoch is not synced, so an election with it needs four.
    boolean needsFour =
        incarnation.firstEntry != null && countHolders(incarnation) < Limits.QUORUM_SIZE;
    return countDisks(
            disk -> hasTrustedVotes(disk, incarnation) || isDamagedHolder(disk, incarnation))
        >= Limits.QUORUM_SIZE + (needsFour ? 1 : 0);
  }

  /** {@link ElectionQuorum} decides whether such a replica counts in an election. */
  private static boolean isDamagedHolder(Disk disk, Incarnation incarnation) {
    return incarnation.firstEntry != null
        && disk.incarnation.equals(incarnation)
        && disk.session.hasFormerEnd();
  }

  private Membership classifyDisk(Disk disk, Incarnation incarnation) {
    if (isMember(disk, incarnation)) {
      return Membership.MEMBER;
    }
    if (disk.incarnation.generation <= incarnation.generation) {
      return mayBeLastCopy(disk, incarnation) ? Membership.DISPUTED : Membership.OBSOLETE;
    }
    return disk.hasSteps ? Membership.SUPERSEDING : Membership.UNKNOWN;
  }

  /**
   * Every replica grants the first election, so only rolled-back ones are unused afterwards. Unless
   * three are, or its restore id differs, the steps of {@code disk} may be final ones of this
   * restore, which other replicas lost.
   */
  private boolean mayBeLastCopy(Disk disk, Incarnation incarnation) {
    return incarnation.firstEntry == null
        && disk.incarnation.generation == incarnation.generation
        && !isOfOtherRestore(disk, incarnation)
        && countDisks(other -> other.isUnused() && other.incarnation.equals(incarnation))
            <= MINORITY_SIZE;
  }

  private boolean isMember(Disk disk, Incarnation incarnation) {
    int generationDifference = disk.incarnation.generation - incarnation.generation;
    EpochHistory history = disk.session.getHistory();
    if (generationDifference < 0) {
      return history.entries().isEmpty() && (disk.isMarkedEmpty() || disk.isUnused());
    }
    if (generationDifference > 0) {
      return acceptsDataLoss
          && generationDifference == 1
          && hasGrantedLostElection(disk, incarnation);
    }
    EpochHistory.Entry first = incarnation.firstEntry;
    if (first != null && disk.incarnation.equals(incarnation)) {
      return true;
    }
    return !isOfOtherRestore(disk, incarnation)
        && !disk.hasSteps
        && (first == null || history.getLastEpoch() < first.epoch());
  }

  private boolean isOfOtherRestore(Disk disk, Incarnation incarnation) {
    return RestoreIds.areOfDifferentRestores(disk.restoreId, findRestoreId(incarnation));
  }

  /**
   * Returns whether {@code disk} left {@code incarnation} only by granting a forced election that
   * was lost. Restored disks look the same, but they are three, or some of them are unused.
   */
  private boolean hasGrantedLostElection(Disk disk, Incarnation incarnation) {
    EpochHistory.Entry ownFirst = disk.session.getHistory().findFirstEntry(incarnation.generation);
    List<Disk> peers =
        disks.stream()
            .filter(other -> other.incarnation.generation == disk.incarnation.generation)
            .toList();
    return (ownFirst == null || ownFirst.equals(incarnation.firstEntry))
        && peers.stream().allMatch(peer -> peer.incarnation.firstEntry == null && !peer.isUnused())
        && peers.stream().filter(peer -> !peer.isMarkedEmpty()).count() < Limits.QUORUM_SIZE;
  }

  /** After the first election, an unused directory may have replaced one that voted. */
  private boolean hasTrustedVotes(Disk disk, Incarnation incarnation) {
    return isMember(disk, incarnation)
        && !disk.isMarkedEmpty()
        && (!disk.isUnused()
            || (disk.incarnation.generation == incarnation.generation
                && isFirstElection(incarnation)));
  }

  private boolean isFirstElection(Incarnation incarnation) {
    return incarnation.firstEntry == null
        && countDisks(disk -> disk.incarnation.firstEntry != null && isMember(disk, incarnation))
            == 0;
  }

  private long findLastStep(Incarnation incarnation) {
    return disks.stream()
        .filter(disk -> isMember(disk, incarnation))
        .mapToLong(disk -> disk.session.getLastStep())
        .max()
        .orElse(0);
  }

  private long countHolders(Incarnation incarnation) {
    return countDisks(disk -> disk.incarnation.equals(incarnation));
  }

  private long countDisks(Predicate<Disk> condition) {
    return disks.stream().filter(condition).count();
  }

  private boolean contradictsFinalHistory(Incarnation incarnation) {
    EpochHistory finalHistory = log.getFinalHistory();
    EpochHistory.Entry finalFirst = finalHistory.findFirstEntry(incarnation.generation);
    return Incarnations.getGeneration(finalHistory.getLastEpoch()) > incarnation.generation
        || (finalFirst != null
            && incarnation.firstEntry != null
            && !finalFirst.equals(incarnation.firstEntry));
  }
}
