package dev.novara.replica;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.consensus.voter.HostRecord;
import dev.novara.protocol.runtime.MappedFile;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The file of a {@link HostRecord}. It is never flushed, so it counts only during the boot of the
 * kernel that wrote it, also on a file system other than a tmpfs.
 *
 * <pre>
 *  0  i64  kernel boot id
 *  8  i64  cluster id
 * 16       the record
 * </pre>
 */
final class HostRecordFile {
  private static final int CLUSTER_ID_OFFSET = 8;
  private static final int RECORD_OFFSET = 16;
  private static final int FILE_BYTES = RECORD_OFFSET + HostRecord.BYTES;

  private HostRecordFile() {}

  /** Maps the file until the process exits. The record of another boot or cluster is cleared. */
  static HostRecord open(Path path, long kernelBootId, long clusterId) {
    if (path.toFile().length() != FILE_BYTES) {
      MappedFile.create(path, FILE_BYTES, _ -> {});
    }
    MappedFile file = MappedFile.open(path, true);
    MemorySegment segment = file.getSegment();
    if (segment.get(JAVA_LONG, 0) != kernelBootId
        || segment.get(JAVA_LONG, CLUSTER_ID_OFFSET) != clusterId) {
      segment.fill((byte) 0);
      VarHandle.storeStoreFence();
      segment.set(JAVA_LONG, 0, kernelBootId);
      segment.set(JAVA_LONG, CLUSTER_ID_OFFSET, clusterId);
    }
    return new HostRecord(new UnsafeBuffer(file.getAddress() + RECORD_OFFSET, HostRecord.BYTES));
  }
}
