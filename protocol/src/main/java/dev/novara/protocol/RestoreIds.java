package dev.novara.protocol;

/**
 * A restore id distinguishes the directories of two restores, or forced elections, that start the
 * same {@link Incarnations generation}. Each host restores separately, so the id has one random
 * entry for each replica. A restored directory has only its own, and stores all five with its first
 * promise. An entry of 0 is unknown.
 */
public final class RestoreIds {
  /** The id in generation 0, on a wiped disk, and after a promise of release 0.6.0. */
  public static final long NONE = 0;

  private static final int ENTRY_BITS = Long.SIZE / Limits.REPLICA_COUNT;
  private static final long MAX_ENTRY = (1L << ENTRY_BITS) - 1;

  private RestoreIds() {}

  /** Returns an id that has only the entry of {@code replicaIndex}. */
  public static long createEntry(int replicaIndex, long randomValue) {
    return (1 + Math.floorMod(randomValue, MAX_ENTRY)) << (replicaIndex * ENTRY_BITS);
  }

  /** Returns {@code id} without the entries of the other replicas. */
  public static long getEntry(long id, int replicaIndex) {
    return id & (MAX_ENTRY << (replicaIndex * ENTRY_BITS));
  }

  /** Returns {@code id}, with each unknown entry taken from {@code fallbackId}. */
  public static long fillEntries(long id, long fallbackId) {
    long filledId = id;
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      filledId |= getEntry(id, index) == NONE ? getEntry(fallbackId, index) : NONE;
    }
    return filledId;
  }

  /**
   * Returns whether most of the entries that both ids have are equal. Up to two can differ within
   * one restore, or be equal in two, because a disk can be replaced before the first election.
   */
  public static boolean areOfSameRestore(long firstId, long secondId) {
    return countEntries(firstId, secondId, true) > countEntries(firstId, secondId, false);
  }

  /** For ids that have no entry in common, this and {@link #areOfSameRestore} are both false. */
  public static boolean areOfDifferentRestores(long firstId, long secondId) {
    return countEntries(firstId, secondId, false) > 0 && !areOfSameRestore(firstId, secondId);
  }

  private static int countEntries(long firstId, long secondId, boolean countsEqualEntries) {
    int count = 0;
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      long first = getEntry(firstId, index);
      long second = getEntry(secondId, index);
      count += first != NONE && second != NONE && (first == second) == countsEqualEntries ? 1 : 0;
    }
    return count;
  }
}
