package dev.novara.consensus.voter;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.catchup.CatchUpTarget;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.net.Network.Connection;
import org.jspecify.annotations.Nullable;

/** The end of a voter's log, as the target of its catch-up. */
record VoterCatchUpTarget(ConsensusSettings settings, Voter voter, VoterStorage storage)
    implements CatchUpTarget {
  @Override
  public Goal getGoal() {
    boolean isLogTooLong =
        getLastBlockIndex() == 0 && voter.getAnnouncedFinalStep() > storage.getMaxCopiedSteps();
    return isLogTooLong ? Goal.NEWEST_SNAPSHOT : Goal.NEXT_BLOCKS;
  }

  @Override
  public int getBytesPerSecond() {
    return voter.getCatchUpBytesPerSecond();
  }

  @Override
  public @Nullable Connection getRelay() {
    return voter.getRelay();
  }

  @Override
  public long getLastBlockIndex() {
    return storage.getTail().getLastBlockIndex();
  }

  @Override
  public boolean hasCapacity() {
    return storage.getTail().getBlocks().getBytesAfter(storage.getFlushedPosition().blockIndex())
        < settings.getMaxInFlightBytes();
  }

  @Override
  public boolean appendBlock(BlockHeader block) {
    return voter.appendBlock(block);
  }

  @Override
  public boolean installSnapshot(BookSnapshot snapshot, boolean needsBackfill) {
    return voter.installSnapshot(snapshot, needsBackfill);
  }
}
