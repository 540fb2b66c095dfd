package dev.novara.audit.fault;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.tomlj.Toml;

/** Converts between a TOML file and a mutable tree, to edit what {@code novara init} wrote. */
final class EditableToml {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private EditableToml() {}

  static ObjectNode readTree(Path file) throws IOException {
    return (ObjectNode) MAPPER.readTree(Toml.parse(file).toJson());
  }

  static void writeTree(Path file, ObjectNode root) throws IOException {
    Files.writeString(file, Toml.toToml(MAPPER.convertValue(root, Map.class)));
  }
}
