package dev.novara.bench.history;

import dev.novara.book.OrderBook;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.log.LogReader;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Audits the replicas' directories: it verifies every log, and replays the blocks from block 1. */
public final class StoredLogAudit implements LogAudit {
  private final List<Disk> disks;
  private final List<LogScan> scans;
  private final OrderBook book;
  private final LogReplay replay;

  public StoredLogAudit(List<Disk> disks, VenueSettings venue, HistoryDigests digests) {
    this.disks = disks;
    scans = disks.stream().map(LogScan::new).toList();
    book = new OrderBook(venue);
    replay = new LogReplay(book, digests);
  }

  /** Reads each log up to its entry of {@code finalSteps}. The replicas may be running. */
  public void advanceAudit(long[] finalSteps) {
    CompletableFuture<?>[] passes =
        IntStream.range(0, scans.size())
            .mapToObj(
                index ->
                    CompletableFuture.runAsync(
                        () -> scans.get(index).verifyBlocks(finalSteps[index]),
                        Thread.ofPlatform()::start))
            .toArray(CompletableFuture<?>[]::new);
    for (int index = 0; index < disks.size(); index++) {
      replayBlocks(disks.get(index), finalSteps[index]);
    }
    CompletableFuture.allOf(passes).join();
  }

  /** Returns the last block of a replica that the audit no longer needs. */
  public long getAuditedBlockIndex(int replicaIndex) {
    return Math.min(replay.getLastBlockIndex(), scans.get(replicaIndex).getLastBlockIndex());
  }

  @Override
  public void finishAudit(long[] finalSteps, Violations violations) {
    advanceAudit(finalSteps);
    long finalStep = Arrays.stream(finalSteps).max().orElseThrow();
    for (int index = 0; index < scans.size(); index++) {
      LogScan scan = scans.get(index);
      if (!scan.getFailure().isEmpty()) {
        violations.addViolation("the log of replica" + index + " is invalid: " + scan.getFailure());
      }
      for (int other = 0; other < index; other++) {
        long blockIndex = scan.findDivergence(scans.get(other));
        if (blockIndex != 0) {
          violations.addViolation(
              "the logs of replica"
                  + other
                  + " and replica"
                  + index
                  + " differ at final block "
                  + blockIndex);
        }
      }
    }
    long holderCount = scans.stream().filter(scan -> scan.getLastStep() >= finalStep).count();
    if (holderCount < Limits.QUORUM_SIZE) {
      violations.addViolation(
          "step " + finalStep + " is final, but only " + holderCount + " logs hold it");
    }
    if (replay.getLastStep() < finalStep) {
      violations.addViolation(
          "no log continues after step "
              + replay.getLastStep()
              + ", but step "
              + finalStep
              + " is final");
    }
  }

  @Override
  public Optional<Checkpoint> findCheckpoint(long step) {
    return Optional.of(replay.findCheckpoint(step));
  }

  @Override
  public void close() {
    book.close();
  }

  private void replayBlocks(Disk disk, long finalStep) {
    if (replay.getLastStep() >= finalStep) {
      return;
    }
    try (LogReader reader = ReplicaDirectory.readLog(disk)) {
      boolean hasNext = reader.seekBlock(replay.getLastBlockIndex() + 1);
      while (hasNext && replay.getLastStep() < finalStep) {
        BlockHeader block = reader.readFinalBlock();
        hasNext = block != null && block.getLastStep() <= finalStep && replay.applyBlock(block);
      }
    } catch (NovaraException _) {
      // The scan of this log reports the damage, and the replay continues on the next log.
    }
  }
}
