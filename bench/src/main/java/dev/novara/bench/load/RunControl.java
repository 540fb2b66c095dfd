package dev.novara.bench.load;

import dev.novara.protocol.Limits;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.runtime.MappedFile;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.agrona.UnsafeApi;

/**
 * The mapped file through which a benchmark moves its generator processes through the stages.
 *
 * <pre>
 *   0  format version
 *   8  the stage that the lanes may work towards
 *  16  the start of the warm-up, valid from DRAINED on
 *  24  the last step whose events the lanes wait for, valid from STOPPED on
 * 128  for each lane, the stage that it has reached
 * </pre>
 */
@SuppressWarnings("EnumOrdinal")
public final class RunControl implements AutoCloseable {
  /** The stages of a lane, in order. */
  public enum Stage {
    CREATED,
    /** Its client is connected, so it receives the events of every later step. */
    ATTACHED,
    /** Its share of the resting orders is in the book. */
    LOADED,
    /** The phases are over, and each of its requests has an outcome. */
    DRAINED,
    /** It has received all events, and records nothing more. */
    STOPPED
  }

  private static final Stage[] STAGES = Stage.values();
  private static final int FORMAT_VERSION = 1;
  private static final int TARGET_OFFSET = 8;
  private static final int WARM_UP_START_OFFSET = 16;
  private static final int LAST_STEP_OFFSET = 24;
  private static final int LANES_OFFSET = 128;

  private final MappedFile file;

  private RunControl(MappedFile file) {
    this.file = file;
  }

  public static RunControl create(Path path) {
    MappedFile.create(
        path,
        LANES_OFFSET + Limits.MAX_FIRMS * Long.BYTES,
        file -> UnsafeApi.putLong(file.getAddress(), FORMAT_VERSION));
    return open(path);
  }

  public static RunControl open(Path path) {
    var control = new RunControl(MappedFile.open(path, true));
    int version = (int) control.readWord(0);
    if (version != FORMAT_VERSION) {
      control.close();
      throw new UnsupportedVersionException(path.toString(), version, FORMAT_VERSION);
    }
    return control;
  }

  public void requestPreload() {
    writeWord(TARGET_OFFSET, Stage.LOADED.ordinal());
  }

  public void requestRun(long warmUpStartNanos) {
    writeWord(WARM_UP_START_OFFSET, warmUpStartNanos);
    writeWord(TARGET_OFFSET, Stage.DRAINED.ordinal());
  }

  public void requestStop(long lastStep) {
    writeWord(LAST_STEP_OFFSET, lastStep);
    writeWord(TARGET_OFFSET, Stage.STOPPED.ordinal());
  }

  public boolean isRequested(Stage stage) {
    return STAGES[(int) readWord(TARGET_OFFSET)].compareTo(stage) >= 0;
  }

  /** Returns whether the lanes below {@code laneCount} have all reached {@code stage}. */
  public boolean haveLanesReached(int laneCount, Stage stage) {
    return IntStream.range(0, laneCount).allMatch(lane -> getLaneStage(lane).compareTo(stage) >= 0);
  }

  Stage getLaneStage(int lane) {
    return STAGES[(int) readWord(LANES_OFFSET + lane * Long.BYTES)];
  }

  void setLaneStage(int lane, Stage stage) {
    writeWord(LANES_OFFSET + lane * Long.BYTES, stage.ordinal());
  }

  long getWarmUpStartNanos() {
    return readWord(WARM_UP_START_OFFSET);
  }

  long getLastStep() {
    return readWord(LAST_STEP_OFFSET);
  }

  @Override
  public void close() {
    file.close();
  }

  private long readWord(int offset) {
    return UnsafeApi.getLongAcquire(null, file.getAddress() + offset);
  }

  private void writeWord(int offset, long value) {
    UnsafeApi.putLongRelease(null, file.getAddress() + offset, value);
  }
}
