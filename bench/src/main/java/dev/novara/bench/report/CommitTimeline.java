package dev.novara.bench.report;

import dev.novara.protocol.lane.CommitTrace;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The decisions of all responders, merged by commit time. One thread copies them from the traces,
 * and each analysis thread searches them with cursors of its own.
 *
 * <p>If a decision is missing, a search finds a later one, so a latency is never understated.
 */
public final class CommitTimeline implements AutoCloseable {
  /** The result of a search that finds no decision. */
  static final long NOT_FOUND = Long.MAX_VALUE;

  /** About 20 s of decisions at the highest rate of rounds. */
  private static final long CAPACITY = 1 << 26;

  private static final int RESPONDER_BITS = 10;
  private static final int STEP_BITS = 44;
  private static final int COPY_COUNT = 1024;

  private final long baseNanos;
  private final SortedSeries commitsByCutoff = new SortedSeries(CAPACITY);
  private final SortedSeries commitsByStep = new SortedSeries(CAPACITY);
  private final List<TraceReader> readers = new ArrayList<>();
  private final List<Path> paths = new CopyOnWriteArrayList<>();
  private volatile int[] epochs = {};
  private volatile long lostCount;

  /** Decisions before {@code baseNanos} are ignored. */
  public CommitTimeline(long baseNanos) {
    this.baseNanos = baseNanos;
  }

  /** Starts to read the trace at {@code path}, unless it is being read. */
  public void addTrace(Path path) {
    if (!paths.contains(path) && paths.size() < 1 << RESPONDER_BITS) {
      readers.add(new TraceReader(CommitTrace.openForReading(path), paths.size()));
      paths.add(path);
    }
  }

  public boolean hasTraces() {
    return !paths.isEmpty();
  }

  /** Returns the count of decisions that were overwritten in a trace before they were copied. */
  public long getLostCount() {
    return lostCount;
  }

  /** Copies the decisions that were committed up to {@code horizonNanos}. */
  public void copyDecisions(long horizonNanos) {
    readers.forEach(TraceReader::refillBuffer);
    while (true) {
      TraceReader earliest = null;
      long earliestNanos = horizonNanos;
      for (int index = 0; index < readers.size(); index++) {
        long commitNanos = readers.get(index).getNextCommitNanos();
        if (commitNanos <= earliestNanos) {
          earliest = readers.get(index);
          earliestNanos = commitNanos;
        }
      }
      if (earliest == null) {
        break;
      }
      earliest.copyNextDecision();
    }
    commitsByCutoff.publishEntries();
    commitsByStep.publishEntries();
  }

  /** Returns the commit time of a decision that a cursor found. */
  long getCommitNanos(long decision) {
    return decision == NOT_FOUND ? NOT_FOUND : baseNanos + (decision >> RESPONDER_BITS);
  }

  /** Returns the name of the process that committed a decision, or "client" for NOT_FOUND. */
  String getResponderName(long decision) {
    if (decision == NOT_FOUND) {
      return "client";
    }
    String fileName =
        paths.get((int) decision & ((1 << RESPONDER_BITS) - 1)).getFileName().toString();
    return fileName.substring(0, fileName.lastIndexOf('-'));
  }

  Cursor createCursor() {
    return new Cursor();
  }

  @Override
  public void close() {
    readers.forEach(reader -> reader.trace.close());
    commitsByCutoff.close();
    commitsByStep.close();
  }

  /** Searches near its previous results. Decisions compare as their commit times do. */
  final class Cursor {
    private long cutoffIndex;
    private long stepIndex;

    /** Returns the first decision whose cutoff reaches {@code timestampNanos}. */
    long findByCutoff(long timestampNanos) {
      long index = commitsByCutoff.findCeiling(timestampNanos, cutoffIndex);
      if (index < 0) {
        return NOT_FOUND;
      }
      cutoffIndex = index;
      return commitsByCutoff.getValue(index);
    }

    /** Returns the first decision that commits {@code step} of {@code epoch}, or a later epoch. */
    long findByStep(int epoch, long step) {
      int epochIndex = Arrays.binarySearch(epochs, epoch);
      long index =
          epochIndex < 0
              ? -1
              : commitsByStep.findCeiling((long) epochIndex << STEP_BITS | step, stepIndex);
      if (index < 0) {
        return NOT_FOUND;
      }
      stepIndex = index;
      return commitsByStep.getValue(index);
    }
  }

  private final class TraceReader {
    private final CommitTrace trace;
    private final int responderIndex;
    private final long[] words = new long[COPY_COUNT * CommitTrace.WORDS_PER_ENTRY];
    private long nextIndex;
    private int offset;
    private int endOffset;

    TraceReader(CommitTrace trace, int responderIndex) {
      this.trace = trace;
      this.responderIndex = responderIndex;
      nextIndex = Math.max(0, trace.readCount() - trace.getCapacity() / 2);
    }

    private long getNextCommitNanos() {
      return offset < endOffset ? words[offset + CommitTrace.COMMIT_TIME_INDEX] : Long.MAX_VALUE;
    }

    private void copyNextDecision() {
      if (getNextCommitNanos() >= baseNanos) {
        long decision = (getNextCommitNanos() - baseNanos) << RESPONDER_BITS | responderIndex;
        commitsByCutoff.appendIfGreater(words[offset + CommitTrace.CUTOFF_INDEX], decision);
        int epoch = (int) words[offset + CommitTrace.EPOCH_INDEX];
        int epochIndex = epoch == 0 ? -1 : registerEpoch(epoch);
        if (epochIndex >= 0) {
          commitsByStep.appendIfGreater(
              (long) epochIndex << STEP_BITS | words[offset + CommitTrace.STEP_INDEX], decision);
        }
      }
      offset += CommitTrace.WORDS_PER_ENTRY;
      refillBuffer();
    }

    private void refillBuffer() {
      while (offset == endOffset && nextIndex < trace.readCount()) {
        int entryCount = (int) Math.min(COPY_COUNT, trace.readCount() - nextIndex);
        boolean isIntact = trace.copyEntries(nextIndex, entryCount, words);
        nextIndex += entryCount;
        offset = 0;
        endOffset = isIntact ? entryCount * CommitTrace.WORDS_PER_ENTRY : 0;
        if (!isIntact) {
          lostCount = getLostCount() + entryCount;
        }
      }
    }

    /** Returns the index of {@code epoch}; negative if it first appears after a higher one. */
    private int registerEpoch(int epoch) {
      int[] known = epochs;
      if (known.length == 0 || epoch > known[known.length - 1]) {
        known = Arrays.copyOf(known, known.length + 1);
        known[known.length - 1] = epoch;
        epochs = known;
      }
      return Arrays.binarySearch(known, epoch);
    }
  }
}
