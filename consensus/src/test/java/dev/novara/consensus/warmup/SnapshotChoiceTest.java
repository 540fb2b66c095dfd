package dev.novara.consensus.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.log.BlockBuffer;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.net.Network.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which peer's snapshot replica 4 installs when transfers are interrupted. */
class SnapshotChoiceTest {
  private final ScriptedCluster cluster = ScriptedCluster.createServing();
  private final List<Long> installedIndexes = new ArrayList<>();
  private boolean isPruned;
  private int transferCount;

  /** Runs for a peer's index before its last chunk. False closes the connection instead. */
  private IntPredicate lastChunkHook = _ -> true;

  /** Offers a snapshot of two chunks in place of any block. */
  private final class PrunedStorage extends MemoryStorage {
    private final MessageWriter chunkWriter = new MessageWriter();
    private final int replicaIndex;
    private final LogPosition position;

    PrunedStorage(int replicaIndex, LogPosition position) {
      super(MemoryCluster.TAIL_BYTES, true);
      this.replicaIndex = replicaIndex;
      this.position = position;
    }

    @Override
    public void onFetchRequest(
        Connection connection,
        long requestId,
        long firstBlockIndex,
        boolean isFinalOnly,
        boolean isSnapshotPreferred) {
      if (isPruned) {
        byte[] prefix = BookSnapshot.encodePrefix(position, getTail().getHistory());
        chunkWriter.beginSnapshotChunk(requestId, false, true, 0);
        chunkWriter.addBytes(new UnsafeBuffer(prefix), 0, prefix.length);
        chunkWriter.sendTo(connection);
      } else {
        super.onFetchRequest(connection, requestId, firstBlockIndex, false, false);
      }
    }

    @Override
    public void onSnapshotRequest(Connection connection, long requestId) {
      transferCount++;
      if (lastChunkHook.test(replicaIndex)) {
        chunkWriter.beginSnapshotChunk(requestId, true, true, 0);
        chunkWriter.sendTo(connection);
      } else {
        connection.close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFailedTransferOfTheOldestSnapshotIsRepeated(int failureCount) {
    lastChunkHook = _ -> transferCount > failureCount;

    assertThat(replaceReplica(490, 495, 496, 497)).isEqualTo(490);
  }

  @Test
  void transfersThatEndWithoutASequencerDoNotCountAgainstTheOldestSnapshot() {
    lastChunkHook =
        _ -> {
          if (transferCount <= 5) {
            cluster.killSequencer(0);
            cluster.startSequencer(0);
          }
          return true;
        };

    assertThat(replaceReplica(490, 495, 496, 497)).isEqualTo(490);
    assertThat(transferCount).isGreaterThan(5);
  }

  @ParameterizedTest
  @CsvSource({"490, 491", "491, 490"})
  void twoPeersWhoseTransfersAlwaysFailPreventNoInstall(int firstIndex, int secondIndex) {
    lastChunkHook = replicaIndex -> replicaIndex > 1;

    assertThat(replaceReplica(firstIndex, secondIndex, 497, 496)).isEqualTo(496);
    // Each timeout doubles the next, so a failing peer must get no fourth transfer.
    assertThat(transferCount).isEqualTo(3 + 3 + 1);
  }

  /** Returns the last block of the snapshot that the replacement installs. */
  private long replaceReplica(int... snapshotBlockIndexes) {
    cluster.addSteps(0, 500);
    BlockBuffer blocks = cluster.getProposer(0).getLog().getTail().getBlocks();
    for (int index : List.of(0, 1, 2, 3)) {
      LogPosition position = blocks.getBlock(snapshotBlockIndexes[index]).getPosition();
      cluster.killReplica(index);
      cluster.startReplica(index, new PrunedStorage(index, position));
      cluster.runUntil(() -> cluster.isSynced(index));
    }
    isPruned = true;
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
    return installedIndexes.getFirst();
  }
}
