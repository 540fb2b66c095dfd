package dev.novara.gateway.upgrade;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sleepycat.je.log.LogEntryType;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Adler32;

/**
 * Checks the file that Berkeley DB's recovery truncates at its first damaged entry. That is right
 * for a torn last transaction only, and the library's own check misses some later commits and
 * refuses some torn ones. An entry has this header, little-endian:
 *
 * <pre>
 *  0  Adler-32 of the entry's other bytes    4  type    5  flags    6  previous offset    10  item length
 * </pre>
 */
final class LastLogFile {
  private static final int TYPE_OFFSET = 4;
  private static final int LENGTH_OFFSET = 10;
  private static final int HEADER_BYTES = 14;

  /** Its position is the first damaged entry. */
  private final ByteBuffer bytes;

  /**
   * The offsets within intact entries that belong to no transaction, as the cleaner's copies do.
   */
  private final BitSet nonTransactionalOffsets = new BitSet();

  /** The end of the last intact commit. */
  private final int commitEnd;

  private LastLogFile(Path file) throws IOException {
    bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(LITTLE_ENDIAN);
    commitEnd = skipIntactEntries(bytes, nonTransactionalOffsets);
  }

  /** Throws if a marker or a later transaction shows that a damaged transaction was flushed. */
  static void checkDamage(Path directory, long clusterId, Path... markerFiles) throws IOException {
    List<Path> files = listLogFiles(directory);
    if (files.isEmpty()) {
      return;
    }
    Path file = files.getLast();
    var log = new LastLogFile(file);
    if (!log.bytes.hasRemaining()) {
      return;
    }
    Pattern pattern = createIdentityPattern(clusterId);
    Optional<MatchResult> recoveredIdentity = log.findIntactIdentity(pattern);
    long intactCount = recoveredIdentity.map(LastLogFile::parseCount).orElse(0L);
    // The library's cleaner can copy an identity forward, also into a file without a commit.
    for (int index = files.size() - 2; recoveredIdentity.isEmpty() && index >= 0; index--) {
      recoveredIdentity = new LastLogFile(files.get(index)).findIntactIdentity(pattern);
    }
    long recoveredCount = recoveredIdentity.map(LastLogFile::parseCount).orElse(0L);
    List<MatchResult> lostIdentities =
        log.findIdentities(pattern)
            .filter(identity -> parseCount(identity) > recoveredCount)
            .toList();
    long firstLostCount =
        intactCount == 0 && !lostIdentities.isEmpty()
            ? parseCount(lostIdentities.getFirst())
            : recoveredCount + 1;
    long flushedCount = lostIdentities.isEmpty() ? 0 : parseCount(lostIdentities.getLast()) - 1;
    // The damage can hide the last identity, or change its store id.
    for (MatchResult identity :
        Stream.concat(recoveredIdentity.stream(), lostIdentities.stream()).toList()) {
      long storeId = new BigInteger(identity.group(1)).longValue();
      for (Path markerFile : markerFiles) {
        flushedCount = Math.max(flushedCount, CommitMarker.readCommitCount(markerFile, storeId));
      }
    }
    if (flushedCount >= firstLostCount) {
      throw new NovaraException(
          "%s is damaged at byte %d, in commit %d of %d: put the latest intact copy of it back, or move %s away"
              .formatted(file, log.bytes.position(), firstLostCount, flushedCount, directory));
    }
  }

  /** Returns the log files by ascending number. */
  static List<Path> listLogFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(path -> path.toString().endsWith(".jdb")).sorted().toList();
    }
  }

  /** Moves to the first damaged entry, and returns the end of the last commit before it. */
  private static int skipIntactEntries(ByteBuffer bytes, BitSet nonTransactionalOffsets) {
    int commitEnd = 0;
    var checksum = new Adler32();
    while (bytes.remaining() >= HEADER_BYTES) {
      int start = bytes.position();
      int itemBytes = bytes.getInt(start + LENGTH_OFFSET);
      if (itemBytes < 0 || itemBytes > bytes.remaining() - HEADER_BYTES) {
        break;
      }
      checksum.reset();
      checksum.update(bytes.slice(start + TYPE_OFFSET, HEADER_BYTES - TYPE_OFFSET + itemBytes));
      if ((int) checksum.getValue() != bytes.getInt(start)) {
        break;
      }
      bytes.position(start + HEADER_BYTES + itemBytes);
      LogEntryType type = LogEntryType.findType(bytes.get(start + TYPE_OFFSET));
      if (LogEntryType.LOG_TXN_COMMIT.equals(type)) {
        commitEnd = bytes.position();
      } else if (type != null && !type.isTransactional()) {
        nonTransactionalOffsets.set(start, bytes.position());
      }
    }
    return commitEnd;
  }

  /**
   * Each transaction has it once, except in store version 1. A firm's text has escaped quotes,
   * except for a ClOrdID in a key, which is too short to hold it with a random cluster id. That id
   * may be damaged.
   */
  private static Pattern createIdentityPattern(long clusterId) {
    return Pattern.compile(
        "(?s:\\{\"version\":[0-9]+,\"clusterId\":.{%s}),\"storeId\":(-?[0-9]{1,19}),\"commitCount\":([0-9]{1,18})[,}]"
            .formatted(Long.toString(clusterId).length()));
  }

  private Optional<MatchResult> findIntactIdentity(Pattern pattern) {
    return findIdentities(pattern)
        .filter(
            identity ->
                identity.start() < commitEnd || nonTransactionalOffsets.get(identity.start()))
        .max(Comparator.comparingLong(LastLogFile::parseCount));
  }

  private Stream<MatchResult> findIdentities(Pattern pattern) {
    return pattern.matcher(new String(bytes.array(), ISO_8859_1)).results();
  }

  private static long parseCount(MatchResult identity) {
    return Long.parseLong(identity.group(2));
  }
}
