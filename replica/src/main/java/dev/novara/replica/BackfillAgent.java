package dev.novara.replica;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.catchup.CatchUpTarget;
import dev.novara.consensus.catchup.PeerCatchUp;
import dev.novara.consensus.codec.FetchResponseDecoder;
import dev.novara.consensus.codec.SnapshotChunkDecoder;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.archive.ArchiveFailureException;
import dev.novara.replica.storage.archive.ArchiveReader;
import dev.novara.replica.storage.archive.UnfetchedBlocks;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.LogPrepender;
import dev.novara.replica.storage.log.Segment;
import dev.novara.replica.storage.snapshot.SnapshotWriter;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the blocks that a replica has skipped by starting at a peer's snapshot: into its log, or
 * into its archive if they were pruned. While it is idle, it verifies the older snapshots. It has a
 * network of its own and writes on its own thread, so it delays no vote.
 */
final class BackfillAgent implements Agent, AutoCloseable {
  static final int BYTES_PER_SECOND = 48 << 20;
  private static final long ACTIVE_SLEEP_NANOS = 1_000_000;
  private static final long IDLE_SLEEP_NANOS = 100_000_000;

  /** Each attempt can fill the disk again, which stops the votes for a moment. */
  private static final int DISK_FULL_DELAY_TIMEOUTS = 20;

  private static final int MAX_RETRY_FACTOR = 1 << 7;
  private static final int MAX_TIMEOUT_FACTOR = 1 << 12;

  private final ConsensusSettings settings;
  private final int replicaIndex;
  private final ReplicaDirectory directory;
  private final Supplier<Network> networkFactory;
  private final NanoClock clock;
  private final EventLog eventLog;
  private @Nullable Attempt attempt;
  private @Nullable ArchiveBackfill archivePass;
  private @Nullable SnapshotBackfill snapshotPass;

  /** The log's first segment, if {@code archivePass} searches for blocks that no peer's log has. */
  private @Nullable Segment missingHead;

  /** Whether no pass over the peers' snapshots has ended since the start or the last backfill. */
  private boolean isSnapshotPassDue = true;

  private long retryNanos;
  private int retryFactor = 1;
  private int timeoutFactor = 1;

  BackfillAgent(
      ConsensusSettings settings,
      int replicaIndex,
      ReplicaDirectory directory,
      Supplier<Network> networkFactory,
      NanoClock clock,
      EventLog eventLog) {
    this.settings = settings;
    this.replicaIndex = replicaIndex;
    this.directory = directory;
    this.networkFactory = networkFactory;
    this.clock = clock;
    this.eventLog = eventLog;
    retryNanos = clock.nanoTime();
  }

  /** Returns a strategy that sleeps only briefly while a backfill waits for a peer. */
  IdleStrategy createIdleStrategy() {
    return new IdleStrategy() {
      @Override
      public void idle(int workCount) {
        if (workCount == 0) {
          idle();
        }
      }

      @Override
      public void idle() {
        LockSupport.parkNanos(
            attempt == null && archivePass == null && snapshotPass == null
                ? IDLE_SLEEP_NANOS
                : ACTIVE_SLEEP_NANOS);
      }

      @Override
      public void reset() {
        // It has no state.
      }
    };
  }

  @Override
  public int doWork() {
    // The catch-up at the end of the log comes first.
    boolean isEmpty = directory.getMetadata().isEmpty();
    Segment head = isEmpty ? null : directory.findBackfillHead();
    try {
      isSnapshotPassDue &= snapshotPass == null || !snapshotPass.hasEnded();
      if ((attempt != null && !attempt.head.equals(head))
          || (archivePass != null && (isEmpty || !Objects.equals(missingHead, head)))
          || (snapshotPass != null && (isEmpty || snapshotPass.hasEnded()))) {
        close();
      }
      if (attempt == null
          && archivePass == null
          && !isEmpty
          && clock.nanoTime() - retryNanos >= 0) {
        beginFetch(head);
      }
      if (archivePass != null) {
        return continueArchivePass(archivePass);
      }
      if (attempt != null) {
        return attempt.doWork();
      }
      if (snapshotPass != null) {
        return snapshotPass.doWork();
      }
      // It counts as no work, so that the reads are spread out.
      directory.verifyNextSnapshot();
      directory.verifyNextSegment();
      return 0;
    } catch (DiskFullException exception) {
      return postponeFetch(exception);
    } catch (DiskFailureException | ArchiveFailureException exception) {
      if (archivePass == null) {
        throw exception;
      }
      // The replica votes without its archive.
      return postponeFetch(exception);
    }
  }

  private int postponeFetch(NovaraException cause) {
    eventLog.log("postponed the skipped blocks: %s", cause.getMessage());
    retryNanos = clock.nanoTime() + DISK_FULL_DELAY_TIMEOUTS * settings.getProgressTimeoutNanos();
    close();
    return 0;
  }

  private void beginFetch(@Nullable Segment head) {
    if (head != null) {
      eventLog.log("fetching the skipped blocks up to %d", head.base().blockIndex());
      attempt = new Attempt(head);
      return;
    }
    if (isSnapshotPassDue && snapshotPass == null) {
      beginSnapshotPass();
    }
    UnfetchedBlocks.Range range =
        directory.getUnfetchedBlocks().findRangeBefore(directory.getLog().getFirstBlockIndex());
    if (range != null) {
      beginArchivePass(range, null);
    }
  }

  private void beginSnapshotPass() {
    long endIndex = directory.findBackfilledBlockIndex();
    isSnapshotPassDue = endIndex > 0;
    if (isSnapshotPassDue) {
      snapshotPass =
          new SnapshotBackfill(
              settings, replicaIndex, directory, networkFactory.get(), clock, endIndex);
    }
  }

  private void beginArchivePass(UnfetchedBlocks.Range range, @Nullable Segment head) {
    eventLog.log(
        "copying the blocks %d to %d from the peers' archives",
        range.firstIndex(), range.lastIndex());
    missingHead = head;
    archivePass =
        new ArchiveBackfill(
            settings,
            replicaIndex,
            directory.getArchive(),
            networkFactory.get(),
            clock,
            range,
            timeoutFactor * settings.getConnectionTimeoutNanos());
  }

  private int continueArchivePass(ArchiveBackfill pass) {
    int workCount = pass.doWork();
    UnfetchedBlocks.Range range = pass.getRange();
    if (missingHead == null) {
      directory.getUnfetchedBlocks().removeBlocks(range.firstIndex(), pass.getSettledBlockIndex());
    }
    if (!pass.hasEnded()) {
      return workCount;
    }
    if (missingHead != null && pass.hasGap()) {
      eventLog.log(
          "no replica has all steps up to %d, and none has pruned them: put their files into a replica's archive, or give them up with 'novara replica --accept-lost-steps=%d'",
          missingHead.base().lastStep(), missingHead.base().lastStep());
      scheduleRetry(pass);
    } else if (pass.getSettledBlockIndex() < range.lastIndex()) {
      eventLog.log(
          "block %d can be in the archive of a peer that did not answer",
          pass.getSettledBlockIndex() + 1);
      scheduleRetry(pass);
    } else {
      eventLog.log("the archive has all that the peers have up to block %d", range.lastIndex());
      if (missingHead != null) {
        directory.endBackfill(missingHead);
      }
      retryFactor = 1;
      timeoutFactor = 1;
    }
    closeBlockTransfers();
    return 1;
  }

  /** Returns false unless the log's history up to {@code lastBlockIndex} includes the snapshot. */
  static boolean tryStoreSnapshot(
      ReplicaDirectory directory, BookSnapshot snapshot, long lastBlockIndex) {
    var prefix = new LogPrefix(snapshot.position(), snapshot.history());
    if (!ArchiveReader.isPrefixOf(prefix, directory.getLog().getEpochHistory(), lastBlockIndex)) {
      return false;
    }
    try (SnapshotWriter writer = directory.getSnapshots().beginCopy(prefix, snapshot.chunks())) {
      writer.writeAllChunks();
    }
    return true;
  }

  /** A pass can read much of the archive, and a peer's first listing of a large one is slow. */
  private void scheduleRetry(ArchiveBackfill pass) {
    retryNanos = clock.nanoTime() + retryFactor * settings.getProgressTimeoutNanos();
    retryFactor = Math.min(2 * retryFactor, MAX_RETRY_FACTOR);
    if (pass.hasTimedOut()) {
      timeoutFactor = Math.min(2 * timeoutFactor, MAX_TIMEOUT_FACTOR);
    }
  }

  @Override
  public String roleName() {
    return "log-backfill";
  }

  /** Deletes the files of an incomplete backfill. */
  @Override
  public void close() {
    SnapshotBackfill closed = snapshotPass;
    snapshotPass = null;
    CloseHelper.close(closed);
    closeBlockTransfers();
  }

  private void closeBlockTransfers() {
    Attempt closed = attempt;
    attempt = null;
    if (closed != null) {
      closed.network.close();
      closed.prepender.close();
    }
    ArchiveBackfill closedPass = archivePass;
    archivePass = null;
    CloseHelper.close(closedPass);
  }

  private final class Attempt implements CatchUpTarget, Network.Handler {
    private final Segment head;
    private final Network network = networkFactory.get();
    private final MessageReader reader = new MessageReader();
    private final PeerCatchUp catchUp;
    private LogPrepender prepender;

    Attempt(Segment head) {
      this.head = head;
      prepender = directory.beginBackfill(head, LogPosition.START);
      catchUp =
          new PeerCatchUp(
              settings,
              replicaIndex,
              network,
              this,
              new MessageWriter(),
              EventLog.DISABLED,
              clock.nanoTime());
    }

    int doWork() {
      int workCount = network.poll(this, 0);
      catchUp.doWork(clock.nanoTime());
      if (catchUp.isNextBlockMissing()) {
        close();
        beginArchivePass(
            new UnfetchedBlocks.Range(
                directory.getMetadata().getBounds().firstBlockIndex(), head.base().blockIndex()),
            head);
        return 1;
      }
      if (!directory.prepareBackfillLink(prepender)) {
        return workCount;
      }
      boolean isLinked = directory.completeBackfill(prepender);
      close();
      if (isLinked) {
        eventLog.log("the log now starts at block %d", directory.getLog().getFirstBlockIndex());
        beginSnapshotPass();
      }
      return 1;
    }

    @Override
    public Goal getGoal() {
      return Goal.SKIPPED_BLOCKS;
    }

    @Override
    public int getBytesPerSecond() {
      return prepender.isComplete() ? 0 : BYTES_PER_SECOND;
    }

    @Override
    public long getLastBlockIndex() {
      return prepender.getLastBlockIndex();
    }

    @Override
    public boolean hasCapacity() {
      return true;
    }

    @Override
    public boolean appendBlock(BlockHeader block) {
      return prepender.appendBlock(block);
    }

    /** The peers cannot supply the next block, so the log starts no earlier than the snapshot. */
    @Override
    public boolean installSnapshot(BookSnapshot snapshot, boolean needsBackfill) {
      LogPosition start = snapshot.position();
      long headIndex = head.base().blockIndex();
      if (start.blockIndex() >= headIndex) {
        start = head.base();
      } else if (!tryStoreSnapshot(directory, snapshot, headIndex)) {
        return false;
      }
      LogPrepender previous = prepender;
      prepender = directory.beginBackfill(head, start);
      previous.close();
      return true;
    }

    @Override
    public void onConnected(Connection connection) {
      catchUp.onConnected(connection);
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
      long nowNanos = clock.nanoTime();
      try {
        switch (reader.wrap(buffer, offset, length)) {
          case FetchResponseDecoder.TEMPLATE_ID ->
              catchUp.getFetcher().onFetchResponse(connection, reader, nowNanos);
          case SnapshotChunkDecoder.TEMPLATE_ID ->
              catchUp.getFetcher().onSnapshotChunk(connection, reader, nowNanos);
          default -> throw reader.createUnexpectedMessageException();
        }
      } catch (MalformedDataException | UnsupportedVersionException exception) {
        eventLog.log(
            "closing the connection to %s: %s", connection.getPeer(), exception.getMessage());
        catchUp.onClosed(connection, nowNanos);
      }
    }

    @Override
    public void onClosed(Connection connection, boolean isRefused) {
      catchUp.onClosed(connection, clock.nanoTime());
    }
  }
}
