package dev.novara.replica.storage;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.log.LogReader;
import dev.novara.simulator.disk.SimulatedDisk;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A Jazzer target for segments, metadata and snapshots. The input is a list of five-byte edits to
 * the stored fixture or, if bytes remain after the edits, to a directory with a write unit of 32
 * KiB. The directory is then refused, or it recovers to a log that reads back and grows.
 */
public final class DirectoryFuzzer {
  private static final int EDIT_BYTES = 5;
  private static final SortedMap<String, byte[]> FIXTURE = StoredBytes.readFixture();
  private static final SortedMap<String, byte[]> LARGE_UNIT_FILES = createLargeUnitFiles();

  private DirectoryFuzzer() {}

  /** Returns the inputs that once failed. */
  public static List<byte[]> createSeeds() {
    return Stream.of("05ee110006010006ff0f").map(HexFormat.of()::parseHex).toList();
  }

  public static void fuzzerTestOneInput(byte[] input) {
    checkDirectory(input);
  }

  /** Returns null if the directory was refused. */
  static Outcome checkDirectory(byte[] input) {
    SimulatedDisk disk = StoredBytes.createDisk(applyEdits(input));
    ReplicaDirectory directory;
    try {
      DirectoryInspection.inspect(disk);
      directory = BlockChain.openDirectory(disk);
    } catch (UnsupportedVersionException exception) {
      return null;
    } catch (NovaraException exception) {
      assertThat(exception).hasMessageContaining("but the configuration has");
      return null;
    }
    directory.getSnapshots().loadNewestAtOrBefore(Long.MAX_VALUE, InputStream::readAllBytes);
    readAndRepairLog(directory);
    BlockLog log = directory.getLog();
    LogPosition end = log.getFlushedPosition();
    if (end.epoch() < Integer.MAX_VALUE
        && Math.max(end.blockIndex(), end.lastStep()) < BlockValidator.MAX_POSITION) {
      var encoder = new BlockEncoder(1);
      var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(0)]);
      encoder.getCursor().setPosition(end);
      log.append(buffer, 0, encoder.encodeEpochStart(end.epoch() + 1, BlockChain.VENUE, buffer, 0));
      log.flush();
    }
    disk.losePower();
    ReplicaDirectory reopened = BlockChain.openDirectory(disk);
    assertThat(
            reopened.getMetadata().isEmpty()
                || reopened.getLog().getFlushedPosition().equals(log.getFlushedPosition()))
        .isTrue();
    return directory.getRecoveryReport().outcome();
  }

  private static void readAndRepairLog(ReplicaDirectory directory) {
    BlockLog log = directory.getLog();
    try (LogReader reader = log.newReader()) {
      reader.seekStep(log.getFlushedPosition().lastStep() / 2);
      reader.seekBlock(log.getFirstBlockIndex());
      while (reader.getNextBlockIndex() <= log.getFlushedBlockIndex()) {
        assertThat(reader.readFlushedBlock()).isNotNull();
      }
    } catch (LogDamageException exception) {
      directory.permitRepair();
      assertThat(directory.discardDamagedBlocks()).isTrue();
    } catch (UnsupportedVersionException exception) {
      assertThat(exception).hasMessageContaining("version");
    }
  }

  private static SortedMap<String, byte[]> createLargeUnitFiles() {
    SimulatedDisk disk = BlockChain.createFormattedDisk(1);
    var settings = new StorageSettings(96 << 10, 8 << 10, 128 << 10, 0, 32 << 10);
    try (ReplicaDirectory directory = BlockChain.openDirectory(disk, settings)) {
      new BlockChain(1).appendGroups(directory, 4);
      return StoredBytes.readFiles(disk);
    } catch (Exception exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static Map<String, byte[]> applyEdits(byte[] input) {
    var files = new TreeMap<String, byte[]>();
    SortedMap<String, byte[]> original =
        input.length % EDIT_BYTES == 0 ? FIXTURE : LARGE_UNIT_FILES;
    List<String> names = List.copyOf(original.keySet());
    original.forEach((name, content) -> files.put(name, content.clone()));
    for (int edit = 0; edit + EDIT_BYTES <= input.length; edit += EDIT_BYTES) {
      String name = names.get(Byte.toUnsignedInt(input[edit + 1]) % names.size());
      byte[] content = files.get(name);
      if (content == null || content.length == 0) {
        continue;
      }
      int page = Byte.toUnsignedInt(input[edit + 2]) % (content.length / PAGE_BYTES) * PAGE_BYTES;
      int offset = Byte.toUnsignedInt(input[edit + 3]);
      switch (input[edit] & 15) {
        case 0 -> files.remove(name);
        case 1 -> files.put(name, Arrays.copyOf(content, page));
        case 2 -> System.arraycopy(content, 0, content, page, PAGE_BYTES);
        case 3, 4 -> content[page + offset] = input[edit + 4];
        default -> {
          content[page + (input[edit] < 0 ? offset : (offset + 2 * input[edit]) * 8) % PAGE_BYTES] =
              input[edit + 4];
          StoredBytes.updateChecksums(content);
        }
      }
    }
    return files;
  }
}
