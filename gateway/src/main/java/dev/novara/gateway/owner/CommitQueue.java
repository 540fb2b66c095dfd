package dev.novara.gateway.owner;

import dev.novara.gateway.link.FirmBinding;
import dev.novara.gateway.orders.LaneRequest;
import dev.novara.gateway.store.Commit;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.gateway.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An owner's commits that are not final. Each new binding gets all of them again. */
final class CommitQueue {
  /** With more, a firm's input and results wait, and go into one larger commit. */
  private static final int MAX_COUNT = 4;

  /**
   * @param endRequestId the ids of this commit's requests, and of earlier ones, are below it
   * @param releases what must not be seen before the commit is final
   */
  private record OpenCommit(
      Commit content, List<byte[]> records, long endRequestId, List<Runnable> releases) {}

  private final Store store;
  private final long writerId;
  private final CommitCodec codec;
  private final List<OpenCommit> commits = new ArrayList<>();
  private long nextIndex;

  // How much the current binding has been given.
  private int sentCommitCount;
  private int sentRecordCount;
  private long sentEndRequestId;

  CommitQueue(Store store, long writerId, long nextIndex, CommitCodec codec) {
    this.store = store;
    this.writerId = writerId;
    this.nextIndex = nextIndex;
    this.codec = codec;
  }

  boolean isEmpty() {
    return commits.isEmpty();
  }

  boolean isFull() {
    return commits.size() == MAX_COUNT;
  }

  /** Returns whether the binding has the commit of {@code request}, which may then follow. */
  boolean isSent(LaneRequest request) {
    return request.id() < sentEndRequestId;
  }

  /** Commits the store's changes. {@code reportedStep} is as in {@link Commit}. */
  void addCommit(long reportedStep, long endRequestId) {
    var commit = new Commit(nextIndex++, writerId, reportedStep, 0, store.takeChanges());
    commits.add(
        new OpenCommit(commit, codec.encodeCommit(commit), endRequestId, new ArrayList<>()));
  }

  /** Runs {@code release} once all commits are final. */
  void addRelease(Runnable release) {
    if (commits.isEmpty()) {
      release.run();
    } else {
      commits.getLast().releases.add(release);
    }
  }

  void sendRecords(FirmBinding binding) {
    while (sentCommitCount < commits.size() && binding.hasCapacity()) {
      OpenCommit commit = commits.get(sentCommitCount);
      binding.sendRecord(commit.records.get(sentRecordCount++));
      if (sentRecordCount == commit.records.size()) {
        sentCommitCount++;
        sentRecordCount = 0;
        sentEndRequestId = commit.endRequestId;
      }
    }
  }

  /** Returns the oldest commit if it has these {@code records}, or null. */
  @Nullable Commit findOldestCommit(List<byte[]> records) {
    return !commits.isEmpty()
            && Arrays.deepEquals(commits.getFirst().records.toArray(), records.toArray())
        ? commits.getFirst().content
        : null;
  }

  /** Records that the oldest commit is final. */
  void confirmCommit() {
    store.confirmChanges();
    sentCommitCount = Math.max(0, sentCommitCount - 1);
    commits.removeFirst().releases.forEach(Runnable::run);
  }

  /** Call it at the fence of a new binding. No commit of an earlier one can follow that. */
  void restartSending() {
    sentCommitCount = 0;
    sentRecordCount = 0;
    sentEndRequestId = 0;
  }
}
