package dev.novara.replica.storage.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.PageBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code FIRST-LAST-DIGEST.range}, which lists the files that one prune added to an
 * archive: a name on each line, and then zeros. Only it shows that a copy lacks one of them. Its
 * name has their first and last step, and sorts before theirs, so it is copied and deleted first.
 */
public record ArchivedRange(Disk archive, String name, long lastStep, String digest) {
  private static final Pattern NAME =
      Pattern.compile("[0-9]{19}-0([0-9]{18})-([0-9a-f]{16})\\.range");

  /** A prune adds about 128 segments at a time, so a longer file is damaged. */
  private static final int MAX_BYTES = 1 << 20;

  public static List<ArchivedRange> listRanges(Disk archive) {
    return archive.listFiles().stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(
            match ->
                new ArchivedRange(
                    archive, match.group(), Long.parseLong(match.group(1)), match.group(2)))
        .toList();
  }

  /**
   * Atomic, and durable on return. {@code names} is not empty.
   *
   * @param writerId differs between replicas, which can share an archive and have equal files
   */
  static void createFile(
      Disk archive, long firstStep, long lastStep, List<String> names, long writerId) {
    byte[] content = (String.join("\n", names) + "\n").getBytes(US_ASCII);
    String temporaryName = Long.toHexString(writerId) + ".range" + FileNames.TEMPORARY_SUFFIX;
    try {
      archive.delete(temporaryName);
      try (Disk.File file = archive.open(temporaryName, Disk.Mode.CREATE);
          var buffer = new PageBuffer(archive, PageBuffer.alignToPage(content.length))) {
        buffer.getBytes().putBytes(0, content);
        buffer.write(file, 0, content.length);
        file.flush();
      }
      String digest = StoredFile.computeDigest(archive, temporaryName);
      archive.rename(
          temporaryName,
          String.format(Locale.ROOT, "%019d-%019d-%s.range", firstStep, lastStep, digest));
      archive.syncDirectory();
    } catch (DiskFullException _) {
      // A prune is how an operator frees space, so it proceeds without the list.
      archive.delete(temporaryName);
    }
  }

  /** Describes each of {@code ranges} that is damaged, or lists a file that is not present. */
  public static List<String> listDefects(
      List<ArchivedRange> ranges, List<StoredFile> presentFiles) {
    Set<String> names = presentFiles.stream().map(StoredFile::name).collect(Collectors.toSet());
    return ranges.stream().map(range -> range.findDefect(names)).filter(Objects::nonNull).toList();
  }

  /** Describes damage to the list, or a file of it that is not in {@code presentNames}. */
  private @Nullable String findDefect(Set<String> presentNames) {
    if (!digest.equals(StoredFile.computeDigest(archive, name))) {
      return name + " has changed since it was archived";
    }
    try (Disk.File file = archive.open(name, Disk.Mode.READ);
        var buffer = new PageBuffer(archive, Disk.PAGE_BYTES)) {
      int length = PageBuffer.alignToPage((int) Math.min(file.getSize(), MAX_BYTES));
      int byteCount = buffer.read(file, 0, length);
      String content = buffer.getBytes().getStringWithoutLengthAscii(0, byteCount);
      List<String> missingNames =
          content.replace("\0", "").lines().filter(line -> !presentNames.contains(line)).toList();
      return missingNames.isEmpty()
          ? null
          : "the archive lacks %d of the files that %s lists, first %s; if they were removed on purpose, remove that list too"
              .formatted(missingNames.size(), name, missingNames.getFirst());
    }
  }
}
