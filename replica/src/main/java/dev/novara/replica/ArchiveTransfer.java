package dev.novara.replica;

import dev.novara.consensus.messages.MessageWriter;
import dev.novara.protocol.NovaraException;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.archive.ArchiveReader;
import dev.novara.replica.storage.archive.LogArchive;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.PageBuffer;
import java.util.ArrayList;
import java.util.List;

/** Builds the responses to one peer's {@link ArchiveBackfill}, on the archive's read thread. */
final class ArchiveTransfer {
  /** The first block of an offer of a replica that has none of the requested blocks. */
  static final long NO_BLOCK = Long.MAX_VALUE;

  /** The first block of an offer of a replica that cannot tell now, or cannot read its file. */
  static final long UNAVAILABLE = -1;

  private final ReplicaDirectory directory;
  private final LogArchive.Reader reader;
  private final int chunkBytes;
  private final MessageWriter response = new MessageWriter();

  /** Those of the last offer: any snapshots, and then the segment. */
  private final List<StoredFile> files = new ArrayList<>();

  ArchiveTransfer(ReplicaDirectory directory, LogArchive.Reader reader, int batchBytes) {
    this.directory = directory;
    this.reader = reader;
    chunkBytes = PageBuffer.alignToPage(batchBytes);
  }

  /** Returns the last response. The network thread reads it while no read is queued. */
  MessageWriter getResponse() {
    return response;
  }

  /** Offers the segment with the lowest of these blocks, and the snapshots among its blocks. */
  void offerFiles(long firstBlockIndex, long lastBlockIndex) {
    files.clear();
    try {
      // An empty replica has no history by which to tell its blocks.
      if (directory.getMetadata().isEmpty()
          || !directory.getArchive().tryAddSegment(reader, firstBlockIndex, lastBlockIndex)) {
        response.writeArchiveOffer(UNAVAILABLE, false, List.of());
        return;
      }
      ArchiveReader.Span span = reader.findSpan(firstBlockIndex, lastBlockIndex);
      if (span == null) {
        response.writeArchiveOffer(NO_BLOCK, false, List.of());
        return;
      }
      files.addAll(
          directory
              .getArchive()
              .listSnapshots(
                  span.firstBlockIndex() - 1, Math.min(span.lastBlockIndex(), lastBlockIndex) - 1));
      files.add(span.file());
      response.writeArchiveOffer(
          span.firstBlockIndex(), span.isIntact(), files.stream().map(StoredFile::number).toList());
    } catch (NovaraException exception) {
      reportFailure(exception);
    } finally {
      reader.close();
    }
  }

  /** Responds with no bytes at the end of the file. */
  void readChunk(int fileIndex, long position) {
    if (fileIndex < 0
        || fileIndex >= files.size()
        || position < 0
        || position % Disk.PAGE_BYTES != 0) {
      response.writeArchiveOffer(UNAVAILABLE, false, List.of());
      return;
    }
    StoredFile stored = files.get(fileIndex);
    try (Disk.File file = stored.disk().open(stored.name(), Disk.Mode.READ);
        var buffer = new PageBuffer(stored.disk(), chunkBytes)) {
      int byteCount = position < file.getSize() ? buffer.read(file, position, chunkBytes) : 0;
      response.beginFileChunk();
      response.addBytes(buffer.getBytes(), 0, byteCount);
    } catch (NovaraException exception) {
      reportFailure(exception);
    }
  }

  /** The replica needs nothing in its archive, so a failure there ends only the transfer. */
  private void reportFailure(NovaraException exception) {
    System.getLogger(ArchiveTransfer.class.getName())
        .log(System.Logger.Level.WARNING, "cannot send archived files: " + exception.getMessage());
    response.writeArchiveOffer(UNAVAILABLE, false, List.of());
  }
}
