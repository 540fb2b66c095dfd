package dev.novara.audit.fix;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The records of all FIX firms, as one JSON file in a record directory. */
public final class FixRecordFile {
  private static final int VERSION = 1;
  private static final String FILE_NAME = "fix.json";

  private record Content(int version, List<Firm> firms) {}

  private record Firm(
      int firm,
      List<Map<Integer, String>> requests,
      List<Map<Integer, String>> reports,
      List<String> sessionViolations) {

    static Firm fromRecord(FixRecord record) {
      return new Firm(
          record.firm(),
          record.requests().stream().map(FixMessage::fields).toList(),
          record.reports().stream().map(FixMessage::fields).toList(),
          record.sessionViolations());
    }

    FixRecord toRecord() {
      return new FixRecord(
          firm,
          requests.stream().map(FixMessage::new).toList(),
          reports.stream().map(FixMessage::new).toList(),
          sessionViolations);
    }
  }

  private FixRecordFile() {}

  public static void writeRecords(Path directory, List<FixRecord> records) throws IOException {
    var content = new Content(VERSION, records.stream().map(Firm::fromRecord).toList());
    new ObjectMapper().writeValue(directory.resolve(FILE_NAME).toFile(), content);
  }

  /** Returns an empty list if {@code directory} has no FIX record. */
  public static List<FixRecord> readRecords(Path directory) throws IOException {
    Path path = directory.resolve(FILE_NAME);
    if (!Files.exists(path)) {
      return List.of();
    }
    Content content = new ObjectMapper().readValue(path.toFile(), Content.class);
    if (content.version() != VERSION) {
      throw new NovaraException(
          path + " has version " + content.version() + ", but this build reads version " + VERSION);
    }
    return content.firms().stream().map(Firm::toRecord).toList();
  }
}
