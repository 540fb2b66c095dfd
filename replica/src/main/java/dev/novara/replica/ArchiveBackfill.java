package dev.novara.replica;

import static dev.novara.replica.ArchiveTransfer.NO_BLOCK;
import static dev.novara.replica.ArchiveTransfer.UNAVAILABLE;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.ArchiveOfferDecoder;
import dev.novara.consensus.codec.FileChunkDecoder;
import dev.novara.consensus.codec.Flag;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.protocol.Limits;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.storage.archive.ArchiveImporter;
import dev.novara.replica.storage.archive.ArchiveReader;
import dev.novara.replica.storage.archive.LogArchive;
import dev.novara.replica.storage.archive.UnfetchedBlocks;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a range of blocks before the log, which copies each segment that the archive lacks
 * from a peer, with its snapshots. It passes a gap once it has asked every peer. After an
 * exception, it must be closed.
 */
final class ArchiveBackfill implements Network.Handler, AutoCloseable {
  private static final long NOT_ASKED = 0;

  private final ConsensusSettings settings;
  private final int replicaIndex;
  private final Network network;
  private final NanoClock clock;
  private final UnfetchedBlocks.Range range;
  private final long responseTimeoutNanos;
  private final LogArchive.Reader ownReader;
  private final ArchiveImporter importer;
  private final MessageReader reader = new MessageReader();
  private final MessageWriter writer = new MessageWriter();

  /** By replica, the first block from {@code nextBlockIndex} on that it has. */
  private final long[] offeredIndexes = new long[Limits.REPLICA_COUNT];

  private long nextBlockIndex;
  private long settledBlockIndex;
  private boolean hasGap;
  private boolean hasTimedOut;

  /** Whether every copy of the next block is in a damaged file. */
  private boolean isDamageAccepted;

  private int peerIndex;
  private @Nullable Connection connection;
  private boolean isConnected;
  private boolean isRequestOpen;
  private long deadlineNanos;
  private long nextRequestNanos;

  /** Those of the accepted offer, or none. The last one is the segment's. */
  private List<Long> fileNumbers = List.of();

  private int fileIndex;

  /** The handler only stores a response, so that no disk failure interrupts a poll. */
  private @Nullable Runnable responseAction;

  ArchiveBackfill(
      ConsensusSettings settings,
      int replicaIndex,
      LogArchive archive,
      Network network,
      NanoClock clock,
      UnfetchedBlocks.Range range,
      long responseTimeoutNanos) {
    this.settings = settings;
    this.replicaIndex = replicaIndex;
    this.network = network;
    this.clock = clock;
    this.range = range;
    this.responseTimeoutNanos = responseTimeoutNanos;
    ownReader = archive.newReader();
    importer = archive.newImporter();
    nextBlockIndex = range.firstIndex();
    settledBlockIndex = nextBlockIndex - 1;
    peerIndex = (replicaIndex + 1) % Limits.REPLICA_COUNT;
    nextRequestNanos = clock.nanoTime();
  }

  UnfetchedBlocks.Range getRange() {
    return range;
  }

  boolean hasEnded() {
    return nextBlockIndex > range.lastIndex();
  }

  /** Returns the block through which the archive has all that any replica has. */
  long getSettledBlockIndex() {
    return Math.min(settledBlockIndex, range.lastIndex());
  }

  /** Returns whether the archive lacks a block that the pass has passed. */
  boolean hasGap() {
    return hasGap;
  }

  /** Returns whether a connected peer has needed more than the response timeout. */
  boolean hasTimedOut() {
    return hasTimedOut;
  }

  int doWork() {
    int workCount = network.poll(this, 0);
    long nowNanos = clock.nanoTime();
    Runnable action = responseAction;
    responseAction = null;
    if (action != null) {
      action.run();
    } else if (connection != null && (isRequestOpen || !isConnected)) {
      if (nowNanos - deadlineNanos > 0) {
        hasTimedOut |= isConnected;
        failPeer();
      }
      return workCount;
    } else if (nowNanos - nextRequestNanos < 0) {
      return workCount;
    } else if (connection != null && !fileNumbers.isEmpty()) {
      writer.beginFileRequest().fileIndex(fileIndex).position(importer.getPosition());
      sendRequest(connection);
    } else {
      searchNextBlock();
    }
    if (hasEnded()) {
      importer.writeRange();
    }
    return workCount + 1;
  }

  private void searchNextBlock() {
    if (offeredIndexes[replicaIndex] == NOT_ASKED) {
      ArchiveReader.Span span = ownReader.findSpan(nextBlockIndex, range.lastIndex());
      offeredIndexes[replicaIndex] = span == null ? NO_BLOCK : span.firstBlockIndex();
      if (span != null && span.firstBlockIndex() == nextBlockIndex) {
        advanceTo(span.lastBlockIndex() + 1, true);
      }
    } else if (offeredIndexes[peerIndex] == NOT_ASKED) {
      requestOffer();
    } else if (Arrays.stream(offeredIndexes).anyMatch(index -> index == NOT_ASKED)) {
      disconnect();
      peerIndex = (peerIndex + 1) % Limits.REPLICA_COUNT;
    } else {
      selectOffer();
    }
  }

  private void requestOffer() {
    if (connection == null) {
      deadlineNanos = clock.nanoTime() + settings.getConnectionTimeoutNanos();
      connection =
          network.connect(
              settings.replicaAddresses().get(peerIndex), Principal.ofReplica(peerIndex));
    } else if (connection.getCommonVersion() < ProtocolVersions.SECOND) {
      failPeer();
    } else {
      writer
          .beginArchiveRequest()
          .firstBlockIndex(nextBlockIndex)
          .lastBlockIndex(range.lastIndex());
      sendRequest(connection);
    }
  }

  /** No replica has offered the next block in an intact file. */
  private void selectOffer() {
    long lowestIndex =
        Arrays.stream(offeredIndexes).filter(index -> index != UNAVAILABLE).min().orElseThrow();
    if (lowestIndex == nextBlockIndex) {
      isDamageAccepted = true;
      Arrays.setAll(
          offeredIndexes,
          index -> offeredIndexes[index] == lowestIndex ? NOT_ASKED : offeredIndexes[index]);
    } else {
      hasGap = true;
      importer.writeRange();
      advanceTo(
          Math.min(lowestIndex, range.lastIndex() + 1),
          Arrays.stream(offeredIndexes).noneMatch(index -> index == UNAVAILABLE));
    }
  }

  private void advanceTo(long blockIndex, boolean isSettled) {
    if (isSettled && settledBlockIndex == nextBlockIndex - 1) {
      settledBlockIndex = blockIndex - 1;
    }
    nextBlockIndex = blockIndex;
    isDamageAccepted = false;
    Arrays.fill(offeredIndexes, NOT_ASKED);
  }

  private void onOffer(long firstBlockIndex, boolean isIntact, List<Long> numbers) {
    if (firstBlockIndex < nextBlockIndex || !fileNumbers.isEmpty()) {
      failPeer();
    } else if (firstBlockIndex > nextBlockIndex || !(isIntact || isDamageAccepted)) {
      offeredIndexes[peerIndex] = firstBlockIndex;
    } else if (numbers.isEmpty()) {
      failPeer();
    } else {
      fileNumbers = numbers;
      fileIndex = 0;
      importer.beginFile();
    }
  }

  private void onChunk(byte[] bytes) {
    if (fileNumbers.isEmpty()) {
      failPeer();
    } else if (bytes.length > 0) {
      nextRequestNanos =
          clock.nanoTime()
              + TimeUnit.SECONDS.toNanos(bytes.length) / BackfillAgent.BYTES_PER_SECOND;
      importer.appendBytes(bytes);
    } else if (fileIndex < fileNumbers.size() - 1) {
      importer.addSnapshot(fileNumbers.get(fileIndex++));
      importer.beginFile();
    } else {
      long lastIndex = importer.addSegment(fileNumbers.getLast(), nextBlockIndex);
      fileNumbers = List.of();
      if (lastIndex == 0) {
        failPeer();
      } else {
        advanceTo(lastIndex + 1, true);
      }
    }
  }

  private void sendRequest(Connection target) {
    isRequestOpen = true;
    deadlineNanos = clock.nanoTime() + responseTimeoutNanos;
    writer.sendTo(target);
  }

  private void failPeer() {
    offeredIndexes[peerIndex] = UNAVAILABLE;
    disconnect();
  }

  private void disconnect() {
    Connection closed = connection;
    connection = null;
    isConnected = false;
    isRequestOpen = false;
    responseAction = null;
    fileNumbers = List.of();
    if (closed != null) {
      closed.close();
    }
  }

  @Override
  public void onConnected(Connection opened) {
    isConnected |= opened == connection;
  }

  @Override
  public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
    if (source != connection || !isRequestOpen) {
      return;
    }
    isRequestOpen = false;
    try {
      switch (reader.wrap(buffer, offset, length)) {
        case ArchiveOfferDecoder.TEMPLATE_ID -> {
          ArchiveOfferDecoder offer = reader.readFields(new ArchiveOfferDecoder());
          long firstBlockIndex = offer.firstBlockIndex();
          boolean isIntact = offer.intactRaw() == Flag.TRUE.value();
          reader.beginData();
          List<Long> numbers = reader.readLongs();
          responseAction = () -> onOffer(firstBlockIndex, isIntact, numbers);
        }
        case FileChunkDecoder.TEMPLATE_ID -> {
          reader.readFields(new FileChunkDecoder());
          reader.beginData();
          byte[] bytes = reader.readBytes();
          responseAction = () -> onChunk(bytes);
        }
        default -> throw reader.createUnexpectedMessageException();
      }
    } catch (MalformedDataException | UnsupportedVersionException _) {
      failPeer();
    }
  }

  @Override
  public void onClosed(Connection closed, boolean isRefused) {
    if (closed == connection) {
      failPeer();
    }
  }

  @Override
  public void close() {
    CloseHelper.closeAll(network, ownReader, importer);
  }
}
