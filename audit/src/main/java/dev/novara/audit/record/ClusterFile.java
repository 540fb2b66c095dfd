package dev.novara.audit.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.tomlj.Toml;
import org.tomlj.TomlParseResult;

/** The keys of docs/configuration.md that a client needs. They must be in lower case. */
public record ClusterFile(Path path, ObjectNode root) {
  public static ClusterFile read(Path path) {
    try {
      TomlParseResult table = Toml.parse(path);
      if (table.hasErrors()) {
        throw new NovaraException(path + " is not valid TOML: " + table.errors().getFirst());
      }
      return new ClusterFile(
          path.toAbsolutePath(), (ObjectNode) new ObjectMapper().readTree(table.toJson()));
    } catch (IOException exception) {
      throw new NovaraException("cannot read " + path + ": " + exception.getMessage());
    }
  }

  public void write() throws IOException {
    Files.writeString(path, Toml.toToml(new ObjectMapper().convertValue(root, Map.class)));
  }

  public Path resolvePath(JsonNode value) {
    return path.resolveSibling(value.asText());
  }

  public Path getKeyDirectory() {
    return resolvePath(root.required("key_directory"));
  }

  public List<InetSocketAddress> getFeedAddresses() {
    return root.required("replica")
        .valueStream()
        .map(
            r ->
                new InetSocketAddress(r.required("host").asText(), r.required("feed_port").asInt()))
        .toList();
  }

  public List<Path> getLaneDirectories() {
    return root.required("sequencer")
        .valueStream()
        .map(sequencer -> resolvePath(sequencer.required("lane_directory")))
        .distinct()
        .toList();
  }

  public Venue getVenue() {
    JsonNode venue = root.required("venue");
    return new Venue(
        venue.required("lanes").asInt(),
        venue.required("firms").asInt(),
        venue.required("book_capacity").asInt(),
        root.path("bound_us").asLong(5) * 1_000,
        root.path("finality_bound_ms").asLong(10) * 1_000_000);
  }
}
