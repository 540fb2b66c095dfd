package dev.novara.replica.storage.archive;

import dev.novara.replica.storage.disk.Disk;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that a peer's snapshot has replaced, and that the replica has yet to copy from its
 * peers' archives. The names of the empty files {@code FIRST-LAST.unfetched} store them, which
 * tells them from archived blocks that the operator has deleted. One thread adds blocks, another
 * removes them, and any may read.
 */
public final class UnfetchedBlocks {
  /** Both ends are inclusive. */
  public record Range(long firstIndex, long lastIndex) {
    private String formatName() {
      return String.format(Locale.ROOT, "%019d-%019d.unfetched", firstIndex, lastIndex);
    }
  }

  private static final Pattern NAME = Pattern.compile("0([0-9]{18})-0([0-9]{18})\\.unfetched");

  private final Disk disk;
  private final NavigableSet<Range> ranges =
      new ConcurrentSkipListSet<>(
          Comparator.comparingLong(Range::firstIndex).thenComparingLong(Range::lastIndex));

  public UnfetchedBlocks(Disk disk) {
    this.disk = disk;
    disk.listFiles().stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(match -> new Range(Long.parseLong(match.group(1)), Long.parseLong(match.group(2))))
        .forEach(ranges::add);
  }

  /** Returns the lowest range's part before {@code endIndex}, or null if there is none. */
  public @Nullable Range findRangeBefore(long endIndex) {
    if (ranges.isEmpty()) {
      return null;
    }
    Range range = ranges.ceiling(new Range(0, 0));
    return range == null || range.firstIndex >= endIndex
        ? null
        : new Range(range.firstIndex, Math.min(range.lastIndex, endIndex - 1));
  }

  /** Durable on return, and may be repeated after a full disk. The range can be empty. */
  public void addBlocks(long firstIndex, long lastIndex) {
    if (firstIndex <= lastIndex) {
      var range = new Range(firstIndex, lastIndex);
      if (!disk.listFiles().contains(range.formatName())) {
        disk.open(range.formatName(), Disk.Mode.CREATE).close();
      }
      disk.syncDirectory();
      ranges.add(range);
    }
  }

  /** Removes these blocks from each range that starts among them. A crash can undo that. */
  public void removeBlocks(long firstIndex, long lastIndex) {
    for (Range range : List.copyOf(ranges)) {
      if (range.firstIndex < firstIndex || range.firstIndex > lastIndex) {
        continue;
      }
      if (range.lastIndex > lastIndex) {
        var rest = new Range(lastIndex + 1, range.lastIndex);
        disk.rename(range.formatName(), rest.formatName());
        ranges.add(rest);
      } else {
        disk.delete(range.formatName());
      }
      ranges.remove(range);
    }
  }
}
