package dev.novara.replica;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.voter.Voter;
import dev.novara.consensus.voter.VoterEndpoint;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.net.Network;
import dev.novara.replica.feed.VoterView;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.status.AtomicCounter;

/** The replica's network thread. It waits in the network's poll, and never for the disk. */
final class VoterAgent implements Agent, VoterView {
  private static final long PACING_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The lag is checked after each poll, and its limit does not grow with the election timeout. */
  private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final long pollNanos;
  private final Network network;
  private final VoterEndpoint endpoint;
  private final Voter voter;
  private final DiskVoterStorage storage;
  private final FetchServer fetchServer;
  private final AtomicCounter stateCounter;
  private final AtomicCounter epochCounter;
  private final AtomicCounter flushedStepCounter;
  private final AtomicCounter finalStepCounter;
  private final AtomicCounter diskFullCounter;
  private volatile boolean hasSequencer;
  private volatile boolean hasRecentHeartbeat;
  private volatile long heartbeatExpiryNanos;
  private volatile boolean isLagging;

  VoterAgent(
      ConsensusSettings settings,
      Network network,
      VoterEndpoint endpoint,
      DiskVoterStorage storage,
      FetchServer fetchServer,
      Counters counters) {
    this.network = network;
    this.endpoint = endpoint;
    this.storage = storage;
    this.fetchServer = fetchServer;
    voter = endpoint.getVoter();
    pollNanos = Math.min(settings.getHeartbeatIntervalNanos(), MAX_POLL_NANOS);
    stateCounter = counters.getCounter("replica_state");
    epochCounter = counters.getCounter("epoch");
    flushedStepCounter = counters.getCounter("flushed_step");
    finalStepCounter = counters.getCounter("final_step");
    diskFullCounter = counters.getCounter("disk_full");
    publishState();
  }

  @Override
  public int doWork() {
    long timeoutNanos =
        endpoint.isCatchUpPacing() ? Math.min(pollNanos, PACING_POLL_NANOS) : pollNanos;
    int workCount = network.poll(endpoint, timeoutNanos);
    if (!storage.refresh()) {
      endpoint.onLogDamaged();
    }
    storage.submitBlocks();
    endpoint.doWork();
    storage.onVotesSent();
    fetchServer.doWork(voter.getFinalBlockIndex());
    publishState();
    return workCount;
  }

  private void publishState() {
    LogPosition flushed = storage.getFlushedPosition();
    // A late heartbeat sets both, and the feed reads them in the opposite order.
    isLagging = voter.isLagging();
    hasSequencer = voter.hasSequencer();
    epochCounter.setRelease(voter.getPromisedEpoch());
    flushedStepCounter.setRelease(flushed.lastStep());
    if (storage.getFinalBlockIndex()
        >= Math.min(voter.getFinalBlockIndex(), flushed.blockIndex())) {
      finalStepCounter.setRelease(Math.min(voter.getFinalStep(), flushed.lastStep()));
    }
    // It confirms the final step, so it is set after that step, and read before it.
    hasRecentHeartbeat = voter.hasRecentHeartbeat();
    heartbeatExpiryNanos = voter.getHeartbeatExpiryNanos();
    diskFullCounter.setRelease(storage.isDiskFull() ? 1 : 0);
    stateCounter.setRelease(voter.getState().value());
  }

  @Override
  public ReplicaState getState() {
    return switch (dev.novara.consensus.codec.ReplicaState.get((short) stateCounter.get())) {
      case SYNCED -> ReplicaState.SYNCED;
      case RESTARTED -> ReplicaState.RESTARTED;
      default -> ReplicaState.EMPTY;
    };
  }

  @Override
  public boolean hasSequencer() {
    return hasSequencer;
  }

  @Override
  public boolean hasRecentHeartbeat() {
    return hasRecentHeartbeat;
  }

  @Override
  public long getHeartbeatExpiryNanos() {
    return heartbeatExpiryNanos;
  }

  @Override
  public boolean isLagging() {
    return isLagging;
  }

  @Override
  public int getPromisedEpoch() {
    return (int) epochCounter.get();
  }

  @Override
  public long getFinalStep() {
    return finalStepCounter.get();
  }

  @Override
  public String roleName() {
    return "voter";
  }
}
