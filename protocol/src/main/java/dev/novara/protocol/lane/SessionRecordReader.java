package dev.novara.protocol.lane;

import dev.novara.protocol.IoErrors;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Copies the lanes' session records with system calls, for a process that must not map a file that
 * a client can truncate. A read allocates nothing.
 */
public final class SessionRecordReader implements AutoCloseable {
  private final Path directory;
  private final RandomAccessFile[] files;
  private final LaneFileReplacement[] replacements;
  private final byte[] bytes = new byte[SessionRecord.SIZE_BYTES];
  private final UnsafeBuffer copy = new UnsafeBuffer(ByteBuffer.allocateDirect(bytes.length));
  private final SessionRecord record = new SessionRecord(SharedMemory.DIRECT, copy.addressOffset());

  public SessionRecordReader(Path directory, int laneCount) {
    this.directory = directory;
    files = new RandomAccessFile[laneCount];
    replacements = new LaneFileReplacement[laneCount];
    for (int lane = 0; lane < laneCount; lane++) {
      replacements[lane] = new LaneFileReplacement(directory, lane);
      try {
        openFile(lane);
      } catch (IOException exception) {
        close();
        throw IoErrors.createException("cannot open " + getPath(lane), exception);
      }
    }
  }

  /** Returns a copy that is valid until the next call. A truncated part reads as zeros. */
  public SessionRecord readRecord(int lane) {
    try {
      if (replacements[lane].consumeReplacement()) {
        files[lane].close();
        openFile(lane);
      }
      files[lane].seek(0);
      Arrays.fill(bytes, Math.max(files[lane].read(bytes), 0), bytes.length, (byte) 0);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read " + getPath(lane), exception);
    }
    copy.putBytes(0, bytes);
    return record;
  }

  @Override
  public void close() {
    CloseHelper.closeAll(files);
  }

  private void openFile(int lane) throws IOException {
    files[lane] = new RandomAccessFile(getPath(lane).toFile(), "r");
  }

  private Path getPath(int lane) {
    return LaneDirectory.getLanePath(directory, lane, "events");
  }
}
