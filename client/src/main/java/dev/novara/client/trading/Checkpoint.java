package dev.novara.client.trading;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.novara.client.ResumePoint;
import dev.novara.client.recovery.KnownHistory;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.AtomicFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The final positions of a lane's firms before the step of {@code point}. Any earlier checkpoint is
 * as right as the newest, because the feed has the fills since. Its file holds Java properties:
 * {@code lane}, {@code step}, {@code position.FIRM} and, optionally, {@code history}, {@code
 * incarnation} and {@code firms}.
 *
 * @param firms the firms whose positions it knows, or null for all firms of the lane
 */
public record Checkpoint(
    int lane, ResumePoint point, Map<Integer, Long> positions, @Nullable Set<Integer> firms) {
  /** The lane of a remote session's checkpoint, which has one firm. */
  public static final int NO_LANE = -1;

  private static final String POSITION_PREFIX = "position.";

  public Checkpoint(int lane, ResumePoint point, Map<Integer, Long> positions) {
    this(lane, point, positions, null);
  }

  /** Returns whether it precedes step 1, so that it holds nothing. */
  public boolean isEmpty() {
    return point.getStep() == 1 && positions.values().stream().allMatch(value -> value == 0);
  }

  /**
   * Returns a checkpoint that covers {@code requiredFirms} too. An empty one moves up to their
   * first order.
   *
   * @param firstOrderSteps gives a step before which a firm has had no order
   * @throws NovaraException if a firm that it does not cover may have had an order before its step
   */
  public Checkpoint includeFirms(int[] requiredFirms, IntToLongFunction firstOrderSteps) {
    Set<Integer> allFirms = new TreeSet<>(Arrays.stream(requiredFirms).boxed().toList());
    if (isEmpty()) {
      long step = Arrays.stream(requiredFirms).mapToLong(firstOrderSteps).min().orElse(1);
      // An empty history replaces that of the state file, as a resume from step 1 does.
      var start = new ResumePoint(step, point.clusterId, KnownHistory.encodeEmpty());
      return new Checkpoint(lane, start, Map.of(), step == 1 ? null : allFirms);
    }
    if (firms == null) {
      return this;
    }
    for (int firm : allFirms) {
      if (!firms.contains(firm) && firstOrderSteps.applyAsLong(firm) < point.getStep()) {
        throw new NovaraException(
            ("the checkpoint lacks firm %d, which may have traded before step %d: add it to the key"
                    + " firms and give its position, or delete the checkpoint to replay its fills")
                .formatted(firm, point.getStep()));
      }
    }
    allFirms.addAll(firms);
    return new Checkpoint(lane, point, positions, allFirms);
  }

  /** Reads {@code file}, or returns the checkpoint before step 1 if it does not exist. */
  public static Checkpoint read(Path file, int lane) {
    var properties = new Properties();
    try (InputStream input = Files.newInputStream(file)) {
      properties.load(input);
      return parse(properties, lane);
    } catch (NoSuchFileException _) {
      return new Checkpoint(lane, ResumePoint.ofStep(1), Map.of());
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read the checkpoint " + file, exception);
    } catch (IllegalArgumentException | NovaraException exception) {
      throw new NovaraException(
          "the checkpoint " + file + " is invalid: " + exception.getMessage(), exception);
    }
  }

  /** Reads the {@code file} of a remote session of {@code firm}. */
  public static Checkpoint readRemote(Path file, int firm) {
    Checkpoint stored = read(file, NO_LANE);
    if (stored.firms != null && !stored.firms.equals(Set.of(firm))) {
      throw new NovaraException(
          "the checkpoint " + file + " is of the firms " + stored.firms + ", not of firm " + firm);
    }
    return new Checkpoint(NO_LANE, stored.point, stored.positions, Set.of(firm));
  }

  /** Replaces {@code file} atomically, with content that is on the disk. */
  public void write(Path file) {
    var text = new StringBuilder("lane=" + lane + "\nstep=" + point.getStep() + "\n");
    positions.forEach(
        (firm, position) -> text.append(POSITION_PREFIX + firm + "=" + position + "\n"));
    if (firms != null) {
      text.append(
          "firms=" + firms.stream().map(String::valueOf).collect(Collectors.joining(",")) + "\n");
    }
    text.append("history=" + Base64.getEncoder().encodeToString(point.encode()) + "\n");
    try {
      AtomicFiles.replaceFile(
          file,
          Path.of(file + ".tmp"),
          temporaryFile ->
              Files.writeString(
                  temporaryFile,
                  text,
                  ISO_8859_1,
                  StandardOpenOption.CREATE,
                  StandardOpenOption.TRUNCATE_EXISTING,
                  StandardOpenOption.SYNC));
    } catch (IOException exception) {
      throw IoErrors.createException("cannot write the checkpoint " + file, exception);
    }
  }

  private static Checkpoint parse(Properties properties, int lane) {
    if (takeNumber(properties, "lane") != lane) {
      throw new NovaraException(
          lane == NO_LANE ? "it belongs to a lane client" : "it does not belong to lane " + lane);
    }
    long step = takeNumber(properties, "step");
    ResumePoint point =
        properties.remove("history") instanceof String history
            ? ResumePoint.decode(Base64.getDecoder().decode(history.strip())).withStep(step)
            : ResumePoint.ofStep(step);
    if (properties.containsKey("incarnation")) {
      point = ResumePoint.ofStep(step, takeNumber(properties, "incarnation"));
    }
    Set<Integer> firms =
        properties.remove("firms") instanceof String list
            ? Arrays.stream(list.split(",", -1))
                .map(firm -> Integer.valueOf(firm.strip()))
                .collect(Collectors.toCollection(TreeSet::new))
            : null;
    Map<Integer, Long> positions = new TreeMap<>();
    for (String key : properties.stringPropertyNames()) {
      if (!key.startsWith(POSITION_PREFIX)) {
        throw new NovaraException("unknown key " + key);
      }
      int firm = Integer.parseInt(key.substring(POSITION_PREFIX.length()));
      if (positions.put(firm, takeNumber(properties, key)) != null) {
        throw new NovaraException("firm " + firm + " has two positions");
      }
    }
    if (firms != null && !firms.containsAll(positions.keySet())) {
      throw new NovaraException("it has a position of a firm that is not among its firms " + firms);
    }
    return new Checkpoint(lane, point, positions, firms);
  }

  private static long takeNumber(Properties properties, String key) {
    if (properties.remove(key) instanceof String value) {
      return Long.parseLong(value.strip());
    }
    throw new NovaraException("the key " + key + " is missing");
  }
}
