package dev.novara.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.codec.FetchResponseDecoder;
import dev.novara.consensus.codec.Flag;
import dev.novara.consensus.codec.SnapshotChunkDecoder;
import dev.novara.consensus.log.LogTail;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.platform.thread.WakeUpSignal;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.feed.SnapshotSource;
import dev.novara.replica.storage.BlockChain;
import dev.novara.replica.storage.ReplicaDirectory;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** A sequencer that is far behind, and a replica whose snapshot the test completes. */
final class FetchServerTest implements SnapshotSource, Network.Connection {
  private static final long COST_STEPS = 20;

  private final BlockChain chain = new BlockChain(1);
  private final ReplicaDirectory directory =
      BlockChain.openDirectory(BlockChain.createFormattedDisk(1));
  private final ReadAgent readAgent = new ReadAgent("read", new WakeUpSignal(1), () -> {});
  private final LogTail tail = new LogTail(1 << 20);
  private final FetchServer server =
      new FetchServer(directory, tail, 4096, readAgent, new LogRewriteLock());
  private LogPosition snapshotPosition = LogPosition.START;
  private boolean isSnapshotRequested;
  private final List<byte[]> chunks = new ArrayList<>();
  private boolean isLastChunkSent;
  private int responseType;

  @Test
  void noRequestWaitsForANewSnapshot() throws Exception {
    chain.appendGroups(directory, 50);
    long lastIndex = chain.getBlockCount();
    tail.restartAfter(chain.getPrefix(lastIndex).position(), chain.getPrefix(lastIndex).history());
    server.setRefresher(new SnapshotRefresher(COST_STEPS, this));

    assertThat(requestBlocks(1)).isEqualTo(FetchResponseDecoder.TEMPLATE_ID);
    assertThat(isSnapshotRequested).isTrue();

    completeSnapshot(2);
    assertThat(requestBlocks(1)).isEqualTo(SnapshotChunkDecoder.TEMPLATE_ID);
    isSnapshotRequested = false;
    assertThat(requestBlocks(3)).isEqualTo(FetchResponseDecoder.TEMPLATE_ID);
    assertThat(isSnapshotRequested).isTrue();

    completeSnapshot(lastIndex);
    assertThat(requestBlocks(4)).isEqualTo(SnapshotChunkDecoder.TEMPLATE_ID);
    assertThat(isSnapshotRequested).isFalse();
  }

  @Test
  void aTransferOutlastsTheDeletionOfItsSnapshot() throws Exception {
    chain.appendGroups(directory, 50);
    long lastIndex = chain.getBlockCount();
    tail.restartAfter(chain.getPrefix(lastIndex).position(), chain.getPrefix(lastIndex).history());
    server.setRefresher(new SnapshotRefresher(COST_STEPS, this));
    completeSnapshot(1);
    completeSnapshot(2);
    requestBlocks(1);

    for (long blockIndex = 3; blockIndex <= lastIndex; blockIndex++) {
      completeSnapshot(blockIndex);
    }
    assertThat(directory.getSnapshots().listSnapshots()).doesNotContain(2L);
    while (!isLastChunkSent) {
      server.onSnapshotRequest(this, 1);
      assertThat(awaitResponse()).isEqualTo(SnapshotChunkDecoder.TEMPLATE_ID);
    }

    assertThat(BookSnapshot.decode(chunks).position()).isEqualTo(chain.getPrefix(2).position());
  }

  private void completeSnapshot(long blockIndex) {
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(blockIndex));
    snapshotPosition = chain.getPrefix(blockIndex).position();
    isSnapshotRequested = false;
  }

  /** Returns the template id of the response, or 0 if the server has delayed it. */
  private int requestBlocks(long firstBlockIndex) {
    server.onFetchRequest(this, 1, firstBlockIndex, true, true);
    return awaitResponse();
  }

  private int awaitResponse() {
    responseType = 0;
    server.doWork(chain.getBlockCount());
    readAgent.doWork();
    server.doWork(chain.getBlockCount());
    return responseType;
  }

  @Override
  public void requestImmediateSnapshot() {
    isSnapshotRequested = true;
  }

  @Override
  public long getAppliedStep() {
    return directory.getLog().getFlushedPosition().lastStep();
  }

  @Override
  public LogPosition getSnapshotPosition() {
    return snapshotPosition;
  }

  @Override
  public Principal getPeer() {
    return Principal.ofSequencer(0);
  }

  @Override
  public boolean send(DirectBuffer buffer, int offset, int length) {
    var reader = new MessageReader();
    responseType = reader.wrap(buffer, offset, length);
    if (responseType == SnapshotChunkDecoder.TEMPLATE_ID) {
      isLastChunkSent = reader.readFields(new SnapshotChunkDecoder()).last() == Flag.TRUE;
      reader.beginData();
      chunks.add(reader.readBytes());
    }
    return true;
  }

  @Override
  public int getQueuedBytes() {
    return 0;
  }

  @Override
  public void close() {}
}
