package dev.novara.gateway.store;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.protocol.runtime.MappedFile;
import java.nio.file.Path;

/**
 * The count of a store's commits, in a file outside the store, so that an old copy of the store is
 * detected. It is not flushed, so a power loss can leave a lower count.
 *
 * <pre>
 *  0  format version     8  id of the store     16  its commit count
 * </pre>
 */
public final class CommitMarker implements AutoCloseable {
  private static final long FORMAT_VERSION = 3;
  private static final int STORE_ID_OFFSET = 8;
  private static final int COUNT_OFFSET = 16;
  private static final int FILE_BYTES = 24;

  private final MappedFile file;

  public CommitMarker(Path path) {
    if (path.toFile().length() != FILE_BYTES) {
      MappedFile.create(path, FILE_BYTES, _ -> {});
    }
    file = MappedFile.open(path, true);
  }

  /** Returns 0 unless the file is about the store {@code storeId}. */
  long getCommitCount(long storeId) {
    return getWord(0) == FORMAT_VERSION && getWord(STORE_ID_OFFSET) == storeId
        ? getWord(COUNT_OFFSET)
        : 0;
  }

  public boolean isUsed() {
    return getWord(COUNT_OFFSET) != 0;
  }

  void setCommitCount(long storeId, long commitCount) {
    file.getSegment().set(JAVA_LONG, COUNT_OFFSET, commitCount);
    file.getSegment().set(JAVA_LONG, STORE_ID_OFFSET, storeId);
    file.getSegment().set(JAVA_LONG, 0, FORMAT_VERSION);
  }

  @Override
  public void close() {
    file.close();
  }

  private long getWord(int offset) {
    return file.getSegment().get(JAVA_LONG, offset);
  }
}
