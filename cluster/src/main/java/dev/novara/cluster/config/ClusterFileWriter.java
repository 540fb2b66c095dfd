package dev.novara.cluster.config;

import static dev.novara.cluster.config.ClusterFile.NANOS_PER_MICRO;
import static dev.novara.cluster.config.ClusterFile.NANOS_PER_MILLI;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.novara.cluster.command.EnumNames;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueLimit;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Writes a cluster file in a form that is meant to be edited. */
public final class ClusterFileWriter {
  private final StringBuilder text = new StringBuilder();
  private final Path directory;

  private ClusterFileWriter(Path directory) {
    this.directory = directory;
  }

  /** Creates {@code file}, which must not exist. Paths below its directory become relative. */
  public static void write(Path file, ClusterConfig config) {
    Path directory = file.toAbsolutePath().normalize().resolveSibling("");
    var writer = new ClusterFileWriter(directory);
    writer.appendSettings(config);
    writer.appendProcesses(config);
    try {
      Files.createDirectories(directory);
      try {
        Files.writeString(file, writer.text, StandardOpenOption.CREATE_NEW);
      } catch (FileAlreadyExistsException exception) {
        throw new NovaraException(file + " already exists", exception);
      }
    } catch (IOException exception) {
      throw IoErrors.createException("cannot create " + file, exception);
    }
  }

  private void appendSettings(ClusterConfig config) {
    text.append("# A Novara cluster. docs/configuration.md describes each key.\n");
    appendEntry("version", TomlFile.FORMAT_VERSION);
    appendEntry("key_directory", config.keyDirectory());
    appendEntry("counters_directory", config.countersDirectory());
    appendEntry("bound_us", Math.ceilDiv(config.boundNanos(), NANOS_PER_MICRO));
    appendEntry("finality_bound_ms", Math.ceilDiv(config.finalityBoundNanos(), NANOS_PER_MILLI));
    appendEntry("idle_mode", EnumNames.toLowerCase(config.idleMode()));
    appendEntry(
        "election_timeout_ms", Math.ceilDiv(config.electionTimeoutNanos(), NANOS_PER_MILLI));
    appendEntry("snapshot_interval_steps", config.snapshotIntervalSteps());
    appendEntry("freeze_forecast", config.isFreezeForecastEnabled());
    if (config.commitTraceDirectory() != null) {
      appendEntry("commit_trace_directory", config.commitTraceDirectory());
    }
    appendEntry("background_cpus", config.backgroundCpus());
    text.append("\n# These three values cannot change after `novara format`.\n[venue]\n");
    appendEntry("lanes", config.venue().laneCount());
    appendEntry("firms", config.venue().firmCount());
    appendEntry("book_capacity", config.venue().bookCapacity());
    text.append(
        "\n# Initial values, which `novara set-limits` changes. See docs/controls.md.\n[limits]\n");
    for (VenueLimit limit : VenueLimit.values()) {
      if (config.limits().containsKey(limit) || limit == VenueLimit.BOOK_RESERVE_PERCENT) {
        appendEntry(limit.getKey(), config.limits().getOrDefault(limit, VenueLimit.NONE));
      }
    }
  }

  private void appendProcesses(ClusterConfig config) {
    for (ClusterConfig.Replica replica : config.replicas()) {
      text.append("\n[[replica]]\n");
      appendEntry("host", replica.host());
      appendEntry("port", replica.port());
      appendEntry("feed_port", replica.feedPort());
      appendEntry("directory", replica.directory());
      appendEntry("cpus", replica.cpus());
      if (replica.writeUnitBytes() > Limits.MIN_WRITE_UNIT_BYTES) {
        appendEntry("write_unit_kib", replica.writeUnitBytes() >> 10);
      }
    }
    for (ClusterConfig.Sequencer sequencer : config.sequencers()) {
      text.append("\n[[sequencer]]\n");
      appendEntry("host", sequencer.host());
      appendEntry("lane_directory", sequencer.laneDirectory());
      appendEntry("cpus", sequencer.cpus());
      appendEntry("ingress_cpus", sequencer.ingressCpus());
    }
    for (ClusterConfig.Guard guard : config.guards()) {
      text.append("\n[[guard]]\n");
      appendEntry("host", guard.host());
      appendEntry("lane_directory", guard.laneDirectory());
      if (guard.cpu() != CpuAffinity.UNPINNED) {
        appendEntry("cpu", guard.cpu());
      }
    }
    for (ClusterConfig.Gateway gateway : config.gateways()) {
      text.append("\n[[gateway]]\n");
      appendEntry("host", gateway.host());
      appendEntry("port", gateway.port());
      appendEntry("directory", gateway.directory());
      appendEntry("lanes", gateway.lanes());
      if (gateway.binaryPort() != 0) {
        appendEntry("binary_port", gateway.binaryPort());
      }
      appendEntry("ingress_ports", gateway.ingressPorts());
      appendEntry("symbol", gateway.symbol());
      if (!gateway.currency().isEmpty()) {
        appendEntry("currency", gateway.currency());
      }
      appendEntry("tick_size", gateway.tickSize());
      appendEntry("cpus", gateway.cpus());
    }
  }

  /** Omits an empty list. A JSON string is also a TOML basic string. */
  private void appendEntry(String key, Object value) {
    Object literal =
        switch (value) {
          case Path path ->
              new TextNode(
                  UserPaths.formatPath(
                      path.startsWith(directory) ? directory.relativize(path) : path));
          case String string -> new TextNode(string);
          default -> value;
        };
    if (!value.equals(List.of())) {
      text.append(key).append(" = ").append(literal).append('\n');
    }
  }
}
