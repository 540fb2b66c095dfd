package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.codec.MessageHeaderEncoder;
import dev.novara.consensus.codec.ReportEncoder;
import dev.novara.consensus.codec.Stall;
import dev.novara.consensus.log.BlockBuffer;
import dev.novara.consensus.log.LogTail;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.messages.SequencerReports;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.consensus.voter.Voter;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that can safely serve does so by itself. */
class ProgressTest {
  private final ScriptedCluster cluster = ScriptedCluster.createServing();

  @Test
  void aReplicaWithABlockedFlushPreventsNoElection() {
    cluster.stalledDisks.add(2);
    List.of(0, 1).forEach(cluster::restartReplica);
    cluster.addSteps(0, 5);

    cluster.runUntil(() -> cluster.getFinalStep(0) == 5);

    assertThat(cluster.isSynced(0) && cluster.isSynced(1)).isTrue();
  }

  @Test
  void aStandbyReplacesASequencerWhoseThirdReplicaHasABlockedFlush() {
    Proposer standby = cluster.startSequencer(1);
    cluster.partition(0, 0, 1);
    cluster.stalledDisks.add(2);
    cluster.addSteps(0, 5);

    cluster.runUntil(standby::isServing);

    assertThat(cluster.getFinalStep(1)).isEqualTo(5);
  }

  @Test
  void anElectionThatWaitsForABlockedFlushAsksReplicasThatReturn() {
    Proposer standby = cluster.startSequencer(1);
    cluster.partition(1, 3, 4);
    cluster.stalledDisks.add(2);
    cluster.killSequencer(0);
    cluster.runTimeouts(800);

    cluster.healLinks();
    cluster.runTimeouts(30);

    assertThat(standby.isServing()).isTrue();
  }

  @Test
  void aReplicaThatOvertakesItsStreamThroughAPeerGetsTheLastBlocks() {
    cluster.stalledDisks.add(4);
    cluster.addSteps(0, 100);
    MemoryNetwork network = cluster.sequencers.get(0).network();
    network.setCongestion((_, receiver) -> receiver.index() == 4);
    cluster.stalledDisks.clear();
    cluster.addSteps(0, 1000);
    assertThat(cluster.getFlushedPosition(4).lastStep()).isGreaterThan(1000);

    network.setCongestion((_, _) -> false);
    cluster.runTimeouts(1);
    cluster.addSteps(0, 1);
    cluster.runTimeouts(10);

    assertThat(cluster.getFlushedPosition(4).lastStep()).isEqualTo(1101);
  }

  @Test
  void aFailoverCompletesWithFlushesOfThirtyTimeouts() {
    List.of(0, 1, 2)
        .forEach(index -> cluster.flushCycles.put(index, 30 * MemoryCluster.CYCLES_PER_TIMEOUT));
    Proposer standby = cluster.startSequencer(1);
    cluster.killSequencer(0);

    cluster.runTimeouts(400);

    assertThat(standby.isServing()).isTrue();
  }

  @Test
  void aLateReportOnAnAbandonedConnectionIsNoSecondProcess() {
    var report =
        new UnsafeBuffer(
            new byte[MessageHeaderEncoder.ENCODED_LENGTH + ReportEncoder.BLOCK_LENGTH]);
    new ReportEncoder().wrapAndApplyHeader(report, 0, new MessageHeaderEncoder());
    Connection abandoned =
        cluster
            .sequencers
            .get(0)
            .network()
            .connect(cluster.settings.replicaAddresses().getFirst(), Principal.ofReplica(0));

    abandoned.send(report, 0, report.capacity());
    abandoned.close();
    cluster.runTimeouts(30);

    assertThat(cluster.messages).noneMatch(message -> message.startsWith("two processes"));
  }

  @Test
  void aSecondProcessWithTheKeyOfTheActiveSequencerDisturbsNothing() {
    MemoryCluster.Sequencer paused = cluster.sequencers.remove(0);
    Proposer replacement = cluster.startSequencer(0);
    cluster.runUntil(replacement::isServing);
    int epoch = replacement.getEpoch();

    cluster.sequencers.put(2, paused);
    cluster.runTimeouts(30);
    cluster.messages.removeIf(message -> message.contains("closed"));
    cluster.addSteps(0, 200);
    cluster.runTimeouts(30);

    assertThat(cluster.getFinalStep(0)).isEqualTo(200);
    assertThat(replacement.getEpoch()).isEqualTo(epoch);
    assertThat(paused.getProposer().getRole()).isEqualTo(Proposer.Role.STANDBY);
    assertThat(cluster.messages)
        .anyMatch(message -> message.startsWith("two processes use the key of sequencer0"))
        .noneMatch(message -> message.contains("closed"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aReplacedHostThatLeadsHandsOverToTheHostWithClients(int sequencersPerHost) {
    if (sequencersPerHost == 2) {
      cluster.startSequencer(1);
    }
    List<MemoryCluster.Sequencer> oldHost = List.copyOf(cluster.sequencers.values());
    var newHost = new ArrayList<Proposer>();
    for (int index = 0; index < sequencersPerHost; index++) {
      oldHost.get(index).getProposer().getOwnReport().setLanes(0, 0, Stall.NONE);
      cluster.sequencers.put(2 + index, oldHost.get(index));
      newHost.add(cluster.startSequencer(index));
      newHost.getLast().getOwnReport().setLaneDirectoryId(7);
    }

    cluster.runTimeouts(15);
    assertThat(newHost).anyMatch(Proposer::isServing);

    Proposer leader = newHost.stream().filter(Proposer::isServing).findFirst().orElseThrow();
    SequencerReports reports = oldHost.getFirst().getProposer().getReports();
    assertThat(reports.isEpochOfOtherLanes(leader.getEpoch(), cluster.getNowNanos())).isTrue();
    cluster.runTimeouts(100);
    assertThat(leader.isServing()).isTrue();
  }

  @Test
  void aStandbyLeavesASourceWhoseReadsBlock() {
    cluster.killReplica(3);
    cluster.startReplica(
        3,
        new MemoryStorage(MemoryCluster.TAIL_BYTES, true) {
          @Override
          public void onFetchRequest(
              Connection connection,
              long requestId,
              long firstBlockIndex,
              boolean isFinalOnly,
              boolean isSnapshotPreferred) {}
        });
    cluster.runUntil(() -> cluster.isSynced(3));
    cluster.addSteps(0, 5);
    cluster.runTimeouts(1);

    Proposer standby = cluster.startSequencer(1);
    cluster.runTimeouts(60);

    assertThat(standby.getLog().getTail().getLastStep()).isEqualTo(5);
  }

  private void startDamageableReplica(AtomicBoolean isDamaged, AtomicBoolean isRepairPermitted) {
    cluster.killReplica(0);
    cluster.startReplica(
        0,
        new MemoryStorage(MemoryCluster.TAIL_BYTES, true) {
          private LogPosition completedPosition = LogPosition.START;

          /** Completes the previous flush and starts the next, as a disk does. */
          @Override
          void flush() {
            completedPosition = super.getFlushedPosition();
            super.flush();
          }

          @Override
          public LogPosition getFlushedPosition() {
            return completedPosition;
          }

          @Override
          public long getDamagedBlockIndex() {
            return isDamaged.get() ? 1 : 0;
          }

          @Override
          public void permitRepair(long lostBlockIndex, long sendNanos) {
            isRepairPermitted.set(true);
          }
        });
    cluster.runUntil(() -> cluster.isSynced(0));
  }

  @ParameterizedTest
  @CsvSource({"4, true, true", "4, false, false", "1000, true, false"})
  void aLaggingReplicaIsRepairedIfItStillVotesAndAllOthersKeepUp(
      int flushTimeouts, boolean areAllRunning, boolean isRepairExpected) {
    var isDamaged = new AtomicBoolean();
    var isRepairPermitted = new AtomicBoolean();
    startDamageableReplica(isDamaged, isRepairPermitted);
    if (!areAllRunning) {
      cluster.killReplica(4);
    }
    cluster.flushCycles.put(0, flushTimeouts * MemoryCluster.CYCLES_PER_TIMEOUT);

    for (int count = 0; count < 50; count++) {
      isDamaged.set(count >= 15);
      cluster.addSteps(0, 1);
      for (int cycle = 1; cycle < MemoryCluster.CYCLES_PER_TIMEOUT; cycle++) {
        cluster.runCycle();
      }
    }

    assertThat(isRepairPermitted.get()).isEqualTo(isRepairExpected);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 0})
  void aRepairWaitsUntilItsReplicaAndThreeOthersVote(int blockedIndex) {
    var isDamaged = new AtomicBoolean();
    var isRepairPermitted = new AtomicBoolean();
    startDamageableReplica(isDamaged, isRepairPermitted);
    cluster.killReplica(4);
    cluster.stalledDisks.add(blockedIndex);
    cluster.addSteps(0, 5);
    cluster.runTimeouts(2);

    isDamaged.set(true);
    cluster.runTimeouts(30);
    assertThat(isRepairPermitted).isFalse();

    cluster.stalledDisks.clear();
    cluster.addSteps(0, 200);
    assertThat(isRepairPermitted).isTrue();
  }

  @Test
  void aReplicaLeavesAPeerThatIsSlowerThanTheLog() {
    var slowResponses = new ArrayDeque<Runnable>();
    cluster.killReplica(0);
    cluster.startReplica(
        0,
        new MemoryStorage(MemoryCluster.TAIL_BYTES, true) {
          @Override
          public void onFetchRequest(
              Connection connection,
              long requestId,
              long firstBlockIndex,
              boolean isFinalOnly,
              boolean isSnapshotPreferred) {
            slowResponses.add(
                () ->
                    super.onFetchRequest(
                        connection, requestId, firstBlockIndex, isFinalOnly, isSnapshotPreferred));
          }
        });
    cluster.runUntil(() -> cluster.isSynced(0));
    MemoryStorage disk = cluster.killReplica(4);
    cluster.addSteps(0, 500);
    cluster.startReplica(4, disk);

    // A response has 8 blocks, and the log grows by 10 meanwhile.
    for (int count = 0; count < 150; count++) {
      cluster.addSteps(0, 10);
      cluster.runTimeouts(2);
      slowResponses.forEach(Runnable::run);
      slowResponses.clear();
    }

    assertThat(cluster.isSynced(4)).isTrue();
    assertThat(cluster.getFlushedPosition(4).lastStep()).isEqualTo(2000);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "2, 0", "3, 0", "0, 9", "1, 9", "2, 9", "3, 9", "0, 2", "1, 2"})
  void aReplacementInstallsTheOldestSnapshotOfAnyPeer(int oldestIndex, int failureCount) {
    var remainingFailures = new AtomicInteger(failureCount);
    cluster.addSteps(0, 500);
    BlockBuffer blocks = cluster.getProposer(0).getLog().getTail().getBlocks();
    var isPruned = new AtomicBoolean();
    for (int index : List.of(0, 1, 2, 3)) {
      LogPosition position =
          blocks.getBlock(index == oldestIndex ? 490 : 495 + index).getPosition();
      cluster.killReplica(index);
      cluster.startReplica(
          index,
          new MemoryStorage(MemoryCluster.TAIL_BYTES, true) {
            @Override
            public void onFetchRequest(
                Connection connection,
                long requestId,
                long firstBlockIndex,
                boolean isFinalOnly,
                boolean isSnapshotPreferred) {
              if (isPruned.get()
                  && firstBlockIndex == 1
                  && remainingFailures.getAndDecrement() > 0) {
                connection.close();
              } else if (isPruned.get()) {
                sendSnapshot(connection, requestId, position, getTail().getHistory());
              } else {
                super.onFetchRequest(connection, requestId, firstBlockIndex, false, false);
              }
            }
          });
      cluster.runUntil(() -> cluster.isSynced(index));
    }
    isPruned.set(true);
    var installedIndexes = new ArrayList<Long>();

    cluster.killReplica(4);
    cluster.startReplica(
        4,
        new MemoryStorage(MemoryCluster.TAIL_BYTES, true) {
          @Override
          public void beginSnapshotInstall(BookSnapshot snapshot) {
            installedIndexes.add(snapshot.position().blockIndex());
          }
        });
    cluster.runUntil(() -> !installedIndexes.isEmpty());

    assertThat(installedIndexes).containsExactly(490L);
  }

  @Test
  void aStandbyDownloadsNoSnapshotWhileItLoadsAnother() {
    var delayedResponses = new ArrayDeque<Runnable>();
    cluster.addSteps(0, 5);
    cluster.killReplica(3);
    cluster.startReplica(
        3,
        new MemoryStorage(MemoryCluster.TAIL_BYTES, true) {
          @Override
          public void onFetchRequest(
              Connection connection,
              long requestId,
              long firstBlockIndex,
              boolean isFinalOnly,
              boolean isSnapshotPreferred) {
            LogTail tail = getTail();
            if (firstBlockIndex > tail.getLastBlockIndex()) {
              delayedResponses.add(() -> onFetchRequest(connection, requestId, 1, true, true));
              return;
            }
            sendSnapshot(connection, requestId, tail.getPosition(), tail.getHistory());
          }
        });
    cluster.runUntil(() -> cluster.isSynced(3));
    cluster.runTimeouts(1);
    var isLoading = new AtomicBoolean(true);
    var pipeline =
        new MemoryPipeline() {
          @Override
          public long getAppliedStep() {
            return isLoading.get() ? 0 : super.getAppliedStep();
          }
        };
    Proposer standby = cluster.startSequencer(1, pipeline).getProposer();
    cluster.runTimeouts(1);
    cluster.addSteps(0, 5);
    cluster.runTimeouts(1);
    delayedResponses.forEach(Runnable::run);
    cluster.runTimeouts(1);
    assertThat(cluster.messages)
        .filteredOn(message -> message.startsWith("loading the snapshot"))
        .hasSize(1);
    assertThat(standby.getLog().getTail().getLastStep()).isEqualTo(5);

    isLoading.set(false);
    cluster.runTimeouts(1);

    assertThat(standby.getLog().getTail().getLastStep()).isEqualTo(10);
  }

  @Test
  void replicasWithAShorterElectionTimeoutKeepTheirSequencer() {
    cluster.killSequencer(0);
    cluster.runUntil(
        cluster.startSequencer(0, new MemoryPipeline(), createSlowSettings(20)).getProposer()
            ::isServing);

    for (int count = 0; count < 20 * MemoryCluster.CYCLES_PER_TIMEOUT; count++) {
      cluster.runCycle();
      assertThat(cluster.getVoter(0).hasSequencer()).isTrue();
    }
  }

  /** With the factor 200, a status interval exceeds the sequencer's own connection timeout. */
  @ParameterizedTest
  @ValueSource(ints = {20, 200})
  void replicasWithALongerElectionTimeoutStayPresent(int timeoutFactor) {
    for (int index : List.of(0, 1, 2, 3, 4)) {
      cluster.startReplica(index, cluster.killReplica(index), createSlowSettings(timeoutFactor));
      cluster.runUntil(() -> cluster.isSynced(index));
    }

    for (int count = 0; count < 100; count++) {
      cluster.runTimeouts(1);
      assertThat(cluster.getProposer(0).getSyncedReplicaCount()).isEqualTo(5);
    }
  }

  private MemoryCluster.Sequencer restartWithATimeoutOfAMinute() {
    ConsensusSettings settings = createSlowSettings(1_500_000);
    cluster.killSequencer(0);
    for (int index : List.of(0, 1, 2, 3, 4)) {
      cluster.startReplica(index, cluster.killReplica(index), settings);
    }
    MemoryCluster.Sequencer sequencer = cluster.startSequencer(0, new MemoryPipeline(), settings);
    runCoarseCycles(200_000);
    return sequencer;
  }

  @Test
  void aRepairRequestExpiresAlthoughTheHeartbeatsBeforeItHadNoClock() {
    restartWithATimeoutOfAMinute();
    var storage =
        new MemoryStorage(MemoryCluster.TAIL_BYTES, true) {
          boolean isDamaged;
          boolean isRepairPermitted;

          @Override
          public long getDamagedBlockIndex() {
            return isDamaged ? 1 : 0;
          }

          @Override
          public void permitRepair(long lostBlockIndex, long sendNanos) {
            isRepairPermitted = true;
          }
        };
    cluster.killReplica(0);
    cluster.startReplica(0, storage, createSlowSettings(1_500_000));
    runCoarseCycles(200_000);
    storage.isDamaged = true;
    runCoarseCycles(200);
    MemoryCluster.Replica paused = cluster.replicas.remove(0);
    runCoarseCycles(700_000);
    assertThat(cluster.messages).contains("replica 0 is to repair its damaged block 1");

    cluster.replicas.put(0, paused);
    runCoarseCycles(1000);

    assertThat(storage.isRepairPermitted).isFalse();
  }

  @Test
  void aCutOffReplicaConfirmsNoFeedPositionAlthoughTheElectionTimeoutIsAMinute() {
    restartWithATimeoutOfAMinute();
    assertThat(cluster.getVoter(0).hasRecentHeartbeat()).isTrue();

    cluster.holdRequests(0, 0);
    runCoarseCycles(600);

    assertThat(cluster.getVoter(0).hasRecentHeartbeat()).isFalse();
    assertThat(cluster.getVoter(0).hasSequencer()).isTrue();
    assertThat(cluster.getVoter(1).hasRecentHeartbeat()).isTrue();
    cluster.healLinks();
    runCoarseCycles(10);
    assertThat(cluster.getVoter(0).hasRecentHeartbeat()).isTrue();
  }

  @Test
  void aReplicaThatIsCutOffWithItsSequencerConfirmsNoFeedPosition() {
    restartWithATimeoutOfAMinute();
    cluster.partition(0, 3, 4);
    runCoarseCycles(1100);
    assertThat(cluster.getVoter(0).hasRecentHeartbeat()).isTrue();

    cluster.partition(0, 2);
    runCoarseCycles(1100);

    assertThat(cluster.getVoter(0).hasRecentHeartbeat()).isFalse();
    assertThat(cluster.getVoter(0).hasSequencer()).isTrue();
    assertThat(cluster.getVoter(0).isLagging()).isFalse();
    cluster.healLinks();
    runCoarseCycles(200);
    assertThat(cluster.getVoter(0).hasRecentHeartbeat()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReturnedReplicaConfirmsNoFeedPositionBeforeItHasCaughtUp(boolean isReconnecting) {
    restartWithATimeoutOfAMinute();
    cluster.partition(0, 0);
    cluster.addSteps(0, 5);
    runCoarseCycles(12_000);
    cluster.stalledDisks.add(0);
    if (isReconnecting) {
      cluster.startReplica(0, cluster.killReplica(0), createSlowSettings(1_500_000));
    }
    cluster.healLinks();
    Voter voter = cluster.getVoter(0);

    for (int count = 0; count < 1000; count++) {
      runCoarseCycles(10);
      assertThat(voter.hasRecentHeartbeat() && !voter.isLagging()).isFalse();
    }

    assertThat(voter.hasSequencer()).isTrue();
    cluster.stalledDisks.clear();
    runCoarseCycles(200);
    assertThat(voter.hasRecentHeartbeat() && !voter.isLagging()).isTrue();
  }

  @Test
  void aLagThatAPauseCausesEndsWithThePauseAlthoughTheElectionTimeoutIsAMinute() {
    MemoryCluster.Sequencer sequencer = restartWithATimeoutOfAMinute();

    for (int count = 0; count < 4; count++) {
      cluster.sequencers.remove(0);
      runCoarseCycles(8000);
      cluster.sequencers.put(0, sequencer);
      runCoarseCycles(20);
      assertThat(cluster.getVoter(0).hasSequencer()).isTrue();
      assertThat(cluster.getVoter(0).isLagging()).as("after the sequencer's pause").isFalse();

      MemoryCluster.Replica replica = cluster.replicas.remove(0);
      runCoarseCycles(7000);
      cluster.replicas.put(0, replica);
      runCoarseCycles(200);
      assertThat(cluster.getVoter(0).isLagging()).as("after the replica's pause").isFalse();
    }
  }

  /** Runs one cycle every 10 ms. */
  private void runCoarseCycles(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += 10) {
      cluster.nowNanos += 10_000_000;
      cluster.runCycle();
    }
  }

  private static void sendSnapshot(
      Connection connection, long requestId, LogPosition position, EpochHistory history) {
    byte[] prefix = BookSnapshot.encodePrefix(position, history);
    var writer = new MessageWriter();
    writer.beginSnapshotChunk(requestId, true, true, 0);
    writer.addBytes(new UnsafeBuffer(prefix), 0, prefix.length);
    writer.sendTo(connection);
  }

  private ConsensusSettings createSlowSettings(int timeoutFactor) {
    ConsensusSettings old = cluster.settings;
    return new ConsensusSettings(
        old.venue(),
        old.replicaAddresses(),
        old.sequencerCount(),
        timeoutFactor * old.electionTimeoutNanos(),
        old.startDelayNanos(),
        old.finalityBoundNanos(),
        old.sealNanos(),
        old.maxBlockSteps(),
        old.tailBytes());
  }
}
