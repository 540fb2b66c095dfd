package dev.novara.replica.storage;

import dev.novara.protocol.block.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's directory as it was before pruning, for reading. It adds the archived snapshots, and
 * the archived segments that the log continues. Damaged and superseded ones stay hidden.
 */
public final class ArchiveDisk extends ForwardingDisk {
  private final Disk archive;

  /** By original name. A name that the archive already had got a numeric suffix. */
  private final Map<String, String> archivedNames = new TreeMap<>();

  /** The log's first segment, and then the archived ones before it. */
  private final List<Segment> newestSegmentsFirst = new ArrayList<>();

  public ArchiveDisk(Disk directory, Disk archive) {
    this(directory, archive, SegmentChain.read(directory).segments(), 0);
  }

  /** Adds only the segments before {@code segments} that hold {@code minBlockIndex} or later. */
  ArchiveDisk(Disk directory, Disk archive, List<Segment> segments, long minBlockIndex) {
    super(directory);
    this.archive = archive;
    var namesByOriginal =
        archive.listFiles().stream()
            .collect(Collectors.groupingBy(name -> name.replaceFirst("\\.[0-9]+$", "")));
    Set<String> directoryNames = Set.copyOf(directory.listFiles());
    namesByOriginal.forEach(
        (name, copies) -> {
          if (name.endsWith(FileNames.SNAPSHOT_SUFFIX) && !directoryNames.contains(name)) {
            archivedNames.put(name, copies.getLast());
          }
        });
    Segment segment = segments.isEmpty() ? null : segments.getFirst();
    while (segment != null) {
      newestSegmentsFirst.add(segment);
      if (segment.base().blockIndex() < minBlockIndex) {
        break;
      }
      String name = FileNames.formatSegmentName(segment.previousSequence());
      segment = addPredecessor(segment, namesByOriginal.getOrDefault(name, List.of()));
    }
  }

  /** Returns the added segments, oldest first, and then the one that continues them. */
  List<Segment> getSegments() {
    return List.copyOf(newestSegmentsFirst.reversed());
  }

  @Override
  public List<String> listFiles() {
    return Stream.concat(super.listFiles().stream(), archivedNames.keySet().stream())
        .sorted()
        .distinct()
        .toList();
  }

  @Override
  public File open(String name, Mode mode) {
    String archivedName = archivedNames.get(name);
    return archivedName == null ? super.open(name, mode) : archive.open(archivedName, Mode.READ);
  }

  /**
   * Adds the copy that {@code successor} continues, and returns it. Of several, it must be intact.
   */
  private @Nullable Segment addPredecessor(Segment successor, List<String> copies) {
    String name = FileNames.formatSegmentName(successor.previousSequence());
    LogPosition end = successor.base();
    for (String copy : copies) {
      archivedNames.put(name, copy);
      try (var reader = new SegmentReader(this, null)) {
        SegmentReader.Head head = reader.readHead(successor.previousSequence());
        if (head != null
            && head.segment().base().blockIndex() <= end.blockIndex()
            && (copies.size() == 1
                || SegmentScan.readIntactBlocks(reader, head, end.blockIndex())
                    .position()
                    .equals(end))) {
          return head.segment();
        }
      }
      archivedNames.remove(name);
    }
    return null;
  }
}
