package dev.novara.consensus.warmup;

import dev.novara.consensus.EventLog;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.consensus.warmup.MemoryCluster.Sequencer;
import dev.novara.protocol.Limits;

/** Loads, links and compiles the proposer's code, so that a standby's first election is fast. */
public final class ElectionWarmUp {
  private static final int ELECTION_COUNT = 300;
  private static final int STEPS_PER_EPOCH = 10;

  private ElectionWarmUp() {}

  /** Lets two proposers replace each other, each time with unfinalized blocks. */
  public static void run() {
    var cluster = new MemoryCluster(EventLog.DISABLED);
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      cluster.startReplica(index, new MemoryStorage(MemoryCluster.TAIL_BYTES, false));
    }
    Sequencer active = cluster.startSequencer(0, new MemoryPipeline());
    Sequencer standby = cluster.startSequencer(1, new MemoryPipeline());
    for (int count = 0; count < ELECTION_COUNT; count++) {
      Proposer proposer = active.getProposer();
      cluster.runUntil(proposer::isServing);
      for (int step = 0; step < STEPS_PER_EPOCH; step++) {
        active.pipeline().addStep();
        cluster.runCycle();
      }
      standby.getProposer().onSequencerFailed(proposer.getEpoch());
      proposer.requestHandover();
      Sequencer next = standby;
      standby = active;
      active = next;
    }
    // A failover starts with closed connections.
    active.network().close();
    cluster.runCycle();
  }
}
