package dev.novara.replica.storage;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The steps that one prune added to an archive, as an empty file {@code FIRST-LAST-DIGEST.range}.
 * Each segment names its predecessor, but only this file shows that a copy lacks the last ones. Its
 * name sorts before theirs, so it is copied and deleted first.
 *
 * @param lastSegmentDigest tells the files of a history that a restore replaced from missing ones
 */
record ArchivedRange(long firstStep, long lastStep, String lastSegmentDigest) {
  private static final Pattern NAME =
      Pattern.compile("0([0-9]{18})-0([0-9]{18})-([0-9a-f]{16})\\.range");

  static List<ArchivedRange> listRanges(Disk archive) {
    return archive.listFiles().stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(
            name ->
                new ArchivedRange(
                    Long.parseLong(name.group(1)), Long.parseLong(name.group(2)), name.group(3)))
        .toList();
  }

  String getFileName() {
    return String.format(
        Locale.ROOT, "%019d-%019d-%s.range", firstStep, lastStep, lastSegmentDigest);
  }

  /** Durable on return. A repeated prune finds the file. */
  void createFile(Disk archive) {
    if (!archive.listFiles().contains(getFileName())) {
      archive.open(getFileName(), Disk.Mode.CREATE).close();
    }
    archive.syncDirectory();
  }
}
