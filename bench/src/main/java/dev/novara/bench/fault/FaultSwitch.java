package dev.novara.bench.fault;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.bench.Deadlines;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.runtime.MappedFile;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.ForwardingDisk;
import java.nio.file.Path;

/**
 * A mapped file through which one process turns the network and disk faults of another on and off.
 *
 * <pre>
 *  0  format version
 *  8  count of active partitions
 * 16  count of active slow-disk faults
 * </pre>
 */
public final class FaultSwitch implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;
  private static final int PARTITION_OFFSET = 8;
  private static final int SLOW_DISK_OFFSET = 16;
  private static final int FILE_BYTES = 24;
  private static final long FLUSH_DELAY_NANOS = 50_000_000;

  private final MappedFile file;

  private FaultSwitch(MappedFile file) {
    this.file = file;
  }

  /** Creates the file with every fault off. */
  public static void create(Path path) {
    MappedFile.create(
        path, FILE_BYTES, file -> file.getSegment().set(JAVA_LONG, 0, FORMAT_VERSION));
  }

  public static FaultSwitch open(Path path) {
    MappedFile file = MappedFile.open(path, true);
    long version =
        file.getSegment().byteSize() < FILE_BYTES ? 0 : file.getSegment().get(JAVA_LONG, 0);
    if (version != FORMAT_VERSION) {
      file.close();
      throw new UnsupportedVersionException(path.toString(), (int) version, FORMAT_VERSION);
    }
    return new FaultSwitch(file);
  }

  /** Returns a network that neither sends nor receives while a partition is active. */
  public Network decorateNetwork(Network network) {
    return new PartitionedNetwork(network, this::isPartitioned);
  }

  /** Returns a disk on which each flush takes 50 ms longer while a slow-disk fault is active. */
  public Disk decorateDisk(Disk disk) {
    return new ForwardingDisk(disk) {
      @Override
      protected void beforeFlush(String name) {
        if (getCount(SLOW_DISK_OFFSET) > 0) {
          Deadlines.sleepUntil(System.nanoTime() + FLUSH_DELAY_NANOS);
        }
      }
    };
  }

  private boolean isPartitioned() {
    return getCount(PARTITION_OFFSET) > 0;
  }

  void addPartitions(int increment) {
    addCount(PARTITION_OFFSET, increment);
  }

  void addSlowDiskFaults(int increment) {
    addCount(SLOW_DISK_OFFSET, increment);
  }

  private long getCount(int offset) {
    return SharedMemory.DIRECT.getLongAcquire(file.getAddress() + offset);
  }

  private void addCount(int offset, int increment) {
    SharedMemory.DIRECT.putLongRelease(file.getAddress() + offset, getCount(offset) + increment);
  }

  @Override
  public void close() {
    file.close();
  }
}
