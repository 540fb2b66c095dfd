package dev.novara.audit.fault;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the finality file of docs/protocol/events.md. */
final class FinalityFile {
  private static final int SEAT_COUNT_OFFSET = 24;
  private static final int EPOCH_CAPACITY_OFFSET = 40;
  private static final int FIRST_RECORD_OFFSET = 128;
  private static final int RECORD_HEADER_BYTES = 256;
  private static final int EPOCH_BYTES = 16;

  private FinalityFile() {}

  /** Returns the highest final step of any seat of {@code laneDirectories}. */
  static long readMaxFinalStep(List<Path> laneDirectories) throws IOException {
    long maxStep = 0;
    for (Path laneDirectory : laneDirectories) {
      Path path = laneDirectory.resolve("finality");
      if (!Files.exists(laneDirectory.resolve("control"))) {
        // Its servers have not created the lanes since the last fault.
        continue;
      }
      ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(path)).order(ByteOrder.LITTLE_ENDIAN);
      int recordBytes = RECORD_HEADER_BYTES + EPOCH_BYTES * file.getInt(EPOCH_CAPACITY_OFFSET);
      for (int seat = 0; seat < file.getInt(SEAT_COUNT_OFFSET); seat++) {
        maxStep = Math.max(maxStep, file.getLong(FIRST_RECORD_OFFSET + seat * recordBytes));
      }
    }
    return maxStep;
  }
}
