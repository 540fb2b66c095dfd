package dev.novara.replica.storage.disk;

import dev.novara.protocol.NovaraException;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The names of the files in a replica directory. */
public final class FileNames {
  public static final String METADATA = "metadata";
  public static final String MANIFEST = "manifest";
  public static final String SEGMENT_SUFFIX = ".segment";
  public static final String SNAPSHOT_SUFFIX = ".snapshot";
  public static final String TEMPORARY_SUFFIX = ".partial";

  /** Marks a backup or restore in progress. */
  public static final String INCOMPLETE = "copy" + TEMPORARY_SUFFIX;

  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final Pattern NUMBERED_NAME = Pattern.compile("0([0-9]{18})(\\.[a-z]+)");

  private FileNames() {}

  public static String formatName(long number, String suffix) {
    return String.format(Locale.ROOT, "%019d%s", number, suffix);
  }

  public static String formatSegmentName(long sequence) {
    return formatName(sequence, SEGMENT_SUFFIX);
  }

  /** Returns the numbers of the files that end in {@code suffix}, in ascending order. */
  public static List<Long> listNumbers(Disk disk, String suffix) {
    return disk.listFiles().stream()
        .map(NUMBERED_NAME::matcher)
        .filter(matcher -> matcher.matches() && matcher.group(2).equals(suffix))
        .map(matcher -> Long.parseLong(matcher.group(1)))
        .toList();
  }

  /** Repeats a failed {@code operation} if a running replica has removed a file meanwhile. */
  public static <T> T retryAfterRemoval(Disk disk, Supplier<T> operation) {
    for (int attemptCount = 1; ; attemptCount++) {
      List<String> names = disk.listFiles();
      try {
        return operation.get();
      } catch (NovaraException exception) {
        if (attemptCount == MAX_ATTEMPT_COUNT || disk.listFiles().containsAll(names)) {
          throw exception;
        }
      }
    }
  }

  /** Returns the files that hold replica state. */
  public static List<String> listStateFiles(Disk disk) {
    return disk.listFiles().stream()
        .filter(
            name ->
                name.equals(METADATA)
                    || name.endsWith(SEGMENT_SUFFIX)
                    || name.endsWith(SNAPSHOT_SUFFIX))
        .toList();
  }
}
