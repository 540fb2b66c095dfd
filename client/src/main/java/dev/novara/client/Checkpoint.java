package dev.novara.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/**
 * The final positions of a lane's firms before the step of {@code point}. Any earlier checkpoint is
 * as right as the newest, because the feed has the fills since. Its file holds Java properties:
 * {@code lane}, {@code step}, {@code position.FIRM} and, optionally, {@code history}.
 */
record Checkpoint(int lane, ResumePoint point, Map<Integer, Long> positions) {
  private static final String POSITION_PREFIX = "position.";

  /** Reads {@code file}, or returns the checkpoint before step 1 if it does not exist. */
  static Checkpoint read(Path file, int lane) {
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

  /** Replaces {@code file} atomically, with content that is on the disk. */
  void write(Path file) {
    var text = new StringBuilder("lane=" + lane + "\nstep=" + point.getStep() + "\n");
    positions.forEach(
        (firm, position) -> text.append(POSITION_PREFIX + firm + "=" + position + "\n"));
    text.append("history=" + Base64.getEncoder().encodeToString(point.encode()) + "\n");
    Path temporaryFile = Path.of(file + ".tmp");
    try {
      Files.writeString(
          temporaryFile,
          text,
          ISO_8859_1,
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot write the checkpoint " + file, exception);
    }
  }

  private static Checkpoint parse(Properties properties, int lane) {
    if (takeNumber(properties, "lane") != lane) {
      throw new NovaraException("it does not belong to lane " + lane);
    }
    long step = takeNumber(properties, "step");
    ResumePoint point =
        properties.remove("history") instanceof String history
            ? ResumePoint.decode(Base64.getDecoder().decode(history.strip())).withStep(step)
            : ResumePoint.ofStep(step);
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
    return new Checkpoint(lane, point, positions);
  }

  private static long takeNumber(Properties properties, String key) {
    if (properties.remove(key) instanceof String value) {
      return Long.parseLong(value.strip());
    }
    throw new NovaraException("the key " + key + " is missing");
  }
}
