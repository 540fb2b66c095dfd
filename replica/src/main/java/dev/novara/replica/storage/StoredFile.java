package dev.novara.replica.storage;

import dev.novara.protocol.MalformedDataException;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.ForwardingDisk;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.SegmentReader;
import dev.novara.replica.storage.snapshot.SnapshotFile;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A segment or snapshot in a replica's directory or in an archive.
 *
 * <p>An archived name is {@code STEP-NUMBER-DIGEST.suffix}, so equal names have equal content on
 * every replica. {@code STEP} is the first step of a segment, or the step after a snapshot, and
 * only sorts the names. Releases before 0.5.0 kept the original name, and numbered its repetitions.
 *
 * @param number the segment's sequence, or the snapshot's block index
 * @param digest the digest in the name, or null if the name has none
 */
public record StoredFile(
    Disk disk, String name, long number, String suffix, @Nullable String digest) {
  private static final Pattern ORIGINAL_NAME =
      Pattern.compile("0([0-9]{18})(\\.[a-z]+)(?:\\.[0-9]+)?");
  private static final Pattern ARCHIVED_NAME =
      Pattern.compile("[0-9]{19}-([0-9]{1,18})-([0-9a-f]{16})(\\.[a-z]+)");
  private static final int DIGEST_BYTES = 8;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  public static List<StoredFile> listFiles(Disk disk) {
    return disk.listFiles().stream()
        .map(name -> parseName(disk, name))
        .filter(Objects::nonNull)
        .filter(file -> file.isSegment() || file.isSnapshot())
        .toList();
  }

  /** Returns the files of the archive subdirectory of {@code directory}. */
  public static List<StoredFile> listArchivedFiles(Disk directory) {
    Disk archive = directory.openArchive();
    return archive == null ? List.of() : listFiles(archive);
  }

  /** Reads the whole file {@code name}, which may be damaged or of any kind. */
  public static String computeArchivedName(Disk disk, String name) {
    StoredFile file = parseName(disk, name);
    return file == null ? name + "-" + computeDigest(disk, name) : file.computeArchivedName();
  }

  /** Reads the whole file, which may be damaged. */
  public String computeArchivedName() {
    String contentDigest = computeDigest(disk, name);
    return String.format(
        Locale.ROOT, "%019d-%d-%s%s", readFirstStep(), number, contentDigest, suffix);
  }

  /** Returns the {@code STEP} of a segment's or snapshot's archived name. */
  public static long parseFirstStep(String archivedName) {
    return Long.parseLong(archivedName.substring(0, archivedName.indexOf('-')));
  }

  public boolean isSegment() {
    return suffix.equals(FileNames.SEGMENT_SUFFIX);
  }

  public boolean isSnapshot() {
    return suffix.equals(FileNames.SNAPSHOT_SUFFIX);
  }

  public boolean exists() {
    return disk.listFiles().contains(name);
  }

  public String getLocation() {
    return disk.getLocation() + "/" + name;
  }

  /** Returns whether the content differs from that which the file was archived with. */
  public boolean hasWrongDigest() {
    return digest != null && !digest.equals(computeDigest(disk, name));
  }

  String describeWrongDigest() {
    return getLocation() + " has changed since it was archived";
  }

  /** Returns false if the name shows that the file starts at or before {@code step}. */
  boolean mayStartAfter(long step) {
    return digest == null || name.compareTo(FileNames.formatName(step + 1, "")) > 0;
  }

  /** Returns a read-only directory that holds only this file, under its original name. */
  public Disk openAsDirectory() {
    return new ForwardingDisk(disk) {
      @Override
      public List<String> listFiles() {
        return List.of(FileNames.formatName(number, suffix));
      }

      @Override
      public File open(String originalName, Mode mode) {
        return super.open(name, Mode.READ);
      }
    };
  }

  /** Returns null if the segment's first group is invalid. */
  public SegmentReader.@Nullable Head readSegmentHead() {
    try (var reader = new SegmentReader(openAsDirectory(), null)) {
      return reader.readHead(number);
    }
  }

  /** Returns null if the snapshot's header is invalid. It does not verify the checksum. */
  public @Nullable LogPrefix readSnapshotPrefix() {
    try (SnapshotFile snapshot = openSnapshot(null)) {
      return snapshot.getPrefix();
    } catch (MalformedDataException _) {
      return null;
    }
  }

  /** Verifies only the header. A null {@code clusterId} accepts any cluster. */
  public SnapshotFile openSnapshot(@Nullable Long clusterId) {
    return new SnapshotFile(disk, disk.open(name, Disk.Mode.READ), clusterId, number);
  }

  private static @Nullable StoredFile parseName(Disk disk, String name) {
    Matcher archived = ARCHIVED_NAME.matcher(name);
    if (archived.matches()) {
      return new StoredFile(
          disk, name, Long.parseLong(archived.group(1)), archived.group(3), archived.group(2));
    }
    Matcher original = ORIGINAL_NAME.matcher(name);
    return original.matches()
        ? new StoredFile(disk, name, Long.parseLong(original.group(1)), original.group(2), null)
        : null;
  }

  /** Returns 0 if the start of the file is invalid. */
  private long readFirstStep() {
    if (!isSnapshot()) {
      SegmentReader.Head head = readSegmentHead();
      return head == null ? 0 : head.segment().base().lastStep() + 1;
    }
    LogPrefix prefix = readSnapshotPrefix();
    return prefix == null ? 0 : prefix.position().lastStep() + 1;
  }

  public static String computeDigest(Disk disk, String name) {
    ByteBuffer buffer = disk.allocateBuffer(MAX_CHUNK_BYTES);
    try (Disk.File file = disk.open(name, Disk.Mode.READ)) {
      MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
      long sizeBytes = file.getSize();
      for (long position = 0; position < sizeBytes; position += MAX_CHUNK_BYTES) {
        file.read(buffer.clear().limit(MAX_CHUNK_BYTES), position);
        sha256.update(buffer.flip());
      }
      return HexFormat.of().formatHex(sha256.digest(), 0, DIGEST_BYTES);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    } finally {
      disk.releaseBuffer(buffer);
    }
  }
}
