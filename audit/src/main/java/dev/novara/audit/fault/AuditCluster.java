package dev.novara.audit.fault;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.novara.audit.check.ClusterCheck;
import dev.novara.audit.check.Findings;
import dev.novara.audit.fault.ProxyNetwork.Route;
import dev.novara.audit.record.RecordFile;
import dev.novara.audit.record.Venue;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.ProcessSupervisor;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/**
 * A new cluster and its recorders, each started by its documented command with its own cluster
 * file.
 */
final class AuditCluster implements AutoCloseable {
  /**
   * The shape of a cluster.
   *
   * @param hasSecondHost adds a sequencer and a guard on a second lane directory
   * @param isSpinning uses the pinned layout and the real bounds, and no proxies
   * @param hasTruncatedLane gives the last lane a recorder of its own, for {@link LaneTruncator}
   * @param hasGateway gives the last lane to FIX sessions instead
   * @param ingressThreadCount unless it is 0, it adds two gateways, which serve the last two other
   *     lanes
   */
  record Settings(
      int laneCount,
      int firmCount,
      int bookCapacity,
      int electionTimeoutMillis,
      int snapshotIntervalSteps,
      int recorderCount,
      boolean hasSecondHost,
      boolean isSpinning,
      boolean hasTruncatedLane,
      boolean hasGateway,
      int ingressThreadCount) {
    boolean hasNetworkLanes() {
      return ingressThreadCount > 0;
    }
  }

  private static final int MAX_SPINNING_RECORDER_COUNT = 16;

  static final Path INSTALLATION_DIRECTORY = Path.of(System.getProperty("novara.home"));

  final List<ManagedProcess> replicas = new ArrayList<>();
  final List<ManagedProcess> sequencers = new ArrayList<>();
  final List<ManagedProcess> guards = new ArrayList<>();
  final List<ManagedProcess> gateways = new ArrayList<>();
  final List<ManagedProcess> recorders = new ArrayList<>();
  final List<ManagedProcess> processes = new CopyOnWriteArrayList<>();
  final ProxyNetwork network = new ProxyNetwork();

  /** On a tmpfs, where no write-back stalls a recorder. It is deleted however this process ends. */
  final Path recordDirectory;

  final Path directory;

  /** A link to the release whose commands are run. */
  private final Path installationLink;

  private final Settings settings;
  private final Findings findings;
  private final Path configFile;
  private final ObjectNode root;
  private final ClusterConfig config;
  private final ProcessSupervisor supervisor;

  /** The output has both standard streams. */
  record CommandResult(int exitCode, String output) {}

  /**
   * Formats the cluster in {@code directory} with the release in {@code installation}, and starts
   * nothing.
   */
  AuditCluster(Path installation, Path directory, Settings settings, Findings findings)
      throws IOException, InterruptedException {
    this.directory = directory;
    this.settings = settings;
    this.findings = findings;
    installationLink = directory.resolve("installation");
    setInstallation(installation);
    List<String> options =
        new ArrayList<>(
            List.of(
                "init",
                "--lanes=" + settings.laneCount(),
                "--firms=" + settings.firmCount(),
                "--book-capacity=" + settings.bookCapacity()));
    if (!isFirstRelease()) {
      int gatewayLaneCount = (settings.hasGateway() ? 1 : 0) + (settings.hasNetworkLanes() ? 2 : 0);
      options.add("--gateway-lanes=" + gatewayLaneCount);
    }
    if (settings.hasNetworkLanes()) {
      options.add("--ingress-threads=" + settings.ingressThreadCount());
    }
    boolean isCurrentRelease = Files.isSameFile(installation, INSTALLATION_DIRECTORY);
    if (isCurrentRelease && (settings.hasGateway() || settings.hasNetworkLanes())) {
      options.add("--gateways=2");
    }
    if (!settings.isSpinning()) {
      options.add("--sleep");
    }
    runRequiredCommand(options.toArray(String[]::new));
    configFile = directory.resolve("cluster.toml");
    Path sharedMemoryDirectory =
        ClusterFile.read(configFile).getLaneDirectories().getFirst().resolveSibling("");
    recordDirectory = Path.of("/dev/shm").resolve(directory.getFileName() + "-record");
    supervisor = new ProcessSupervisor(List.of(sharedMemoryDirectory, recordDirectory));
    Files.createDirectory(recordDirectory);
    root = EditableToml.readTree(configFile);
    root.put("snapshot_interval_steps", settings.snapshotIntervalSteps());
    if (!settings.isSpinning()) {
      root.put("election_timeout_ms", settings.electionTimeoutMillis());
    }
    if (settings.hasSecondHost()) {
      for (String role : List.of("sequencer", "guard")) {
        root.withArray(role)
            .addObject()
            .put("host", "127.0.0.1")
            .put("lane_directory", sharedMemoryDirectory.resolve("second-lanes").toString());
      }
    }
    if (settings.hasGateway() && isCurrentRelease) {
      // Both gateways serve all lanes. The recorders take theirs from the second table.
      ((ObjectNode) root.required("gateway").required(0))
          .putArray("lanes")
          .add(settings.laneCount() - 1);
      var lanes = (ArrayNode) root.required("gateway").required(1).required("lanes");
      lanes.remove(lanes.size() - 1);
    }
    EditableToml.writeTree(configFile, root);
    config = ClusterFile.read(configFile);
    runRequiredCommand("format");
    addServers("replica", replicas);
    addServers("sequencer", sequencers);
    addServers("guard", guards);
    addServers("gateway", gateways);
  }

  /** Makes later commands and starts use the release in {@code installation}. */
  void setInstallation(Path installation) throws IOException {
    Files.deleteIfExists(installationLink);
    Files.createSymbolicLink(installationLink, installation.toAbsolutePath());
  }

  /** Returns whether the installation is of release 0.1.0, which has no gateway and no controls. */
  boolean isFirstRelease() {
    return !Files.exists(installationLink.resolve("lib/gateway"));
  }

  /** Returns the replicas, sequencers, guards and gateways. */
  List<ManagedProcess> getServers() {
    return Stream.of(replicas, sequencers, guards, gateways).flatMap(List::stream).toList();
  }

  void emptyLaneDirectories() throws IOException {
    for (Path laneDirectory : config.getLaneDirectories()) {
      IoUtil.delete(laneDirectory.toFile(), true);
      Files.createDirectories(laneDirectory);
    }
  }

  ClusterConfig getConfig() {
    return config;
  }

  Path getReplicaDirectory(ManagedProcess replica) {
    return config.replicas().get(replicas.indexOf(replica)).directory();
  }

  boolean hasFixGateway() {
    return settings.hasGateway();
  }

  /** Returns the gateways if their links have proxies, and otherwise none. */
  List<ManagedProcess> getNetworkGateways() {
    return gateways.size() > 1 ? gateways : List.of();
  }

  ManagedProcess getRecorder(int lane) {
    return lane == getTruncatedLane()
        ? recorders.getLast()
        : recorders.get(lane % settings.recorderCount());
  }

  /** Copies the lanes' records into {@link #directory}, which outlives the run. */
  void saveRecords() throws IOException {
    Path target = Files.createDirectory(directory.resolve("record"));
    for (int lane = 0; lane < Venue.fromConfig(config).getClientCount(); lane++) {
      new RecordFile(RecordFile.getPath(recordDirectory, lane))
          .writeCopy(RecordFile.getPath(target, lane));
    }
  }

  void startServers() throws IOException {
    for (ManagedProcess process : processes) {
      process.start();
    }
  }

  /** Returns the lane whose files may be truncated, or {@link ClusterCheck#NO_LANE}. */
  int getTruncatedLane() {
    return settings.hasTruncatedLane() ? settings.laneCount() - 1 : ClusterCheck.NO_LANE;
  }

  /** Returns the truncated lane, the gateway's lane, or {@link ClusterCheck#NO_LANE}. */
  int getUncheckedLane() {
    return settings.hasGateway() ? settings.laneCount() - 1 : getTruncatedLane();
  }

  /** The recorder of the truncated lane is the last one. */
  void startRecorders(long seed, String load, boolean hasCClient) throws IOException {
    for (int index = 0; index < settings.recorderCount(); index++) {
      List<String> options = new ArrayList<>(hasCClient ? List.of("--c-client") : List.of());
      Collections.addAll(
          options,
          "--processes=" + settings.recorderCount(),
          "--skip-lane=" + getUncheckedLane(),
          "--spin="
              + (settings.isSpinning()
                  && index < CpuLayout.chooseForLocalCluster().spareCpus().size()));
      int cpu = settings.isSpinning() ? listClientCpus().get(index) : 0;
      startRecorder(index, cpu, seed, load, options.toArray(String[]::new));
    }
    if (settings.hasTruncatedLane()) {
      // It sleeps, so it can share a CPU with the replicas.
      startRecorder(getTruncatedLane(), 0, seed, load, "--processes=" + settings.laneCount());
      recorders.getLast().permitDamagedLane();
    }
  }

  /**
   * Returns the recorders whose records are checked. Each one's position is its {@code --index}.
   */
  List<ManagedProcess> getCheckedRecorders() {
    return recorders.subList(0, settings.recorderCount());
  }

  private void startRecorder(int index, int cpu, long seed, String load, String... options)
      throws IOException {
    String name = "client" + index;
    List<String> command = new ArrayList<>();
    if (settings.isSpinning()) {
      command.addAll(List.of("taskset", "-c", Integer.toString(cpu)));
    }
    command.addAll(
        List.of(
            installationLink.resolve("bin/audit").toString(),
            "record",
            "--config=" + writeClusterFile(name),
            "--directory=" + recordDirectory,
            "--index=" + index,
            "--seed=" + seed,
            "--load=" + load));
    command.addAll(List.of(options));
    addProcess(name, command, recorders).start();
  }

  /**
   * Returns a CPU for each recorder of a spinning cluster: the spare ones, and then those of the
   * replicas, on which a recorder sleeps while it is idle. Each offers about 3M requests/s.
   */
  static List<Integer> listClientCpus() {
    CpuLayout layout = CpuLayout.chooseForLocalCluster();
    return Stream.concat(layout.spareCpus().reversed().stream(), layout.replicaCpus().stream())
        .limit(MAX_SPINNING_RECORDER_COUNT)
        .toList();
  }

  /** Returns whether {@code novara status} reported a healthy cluster within {@code timeout}. */
  boolean waitUntilHealthy(Duration timeout) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (System.nanoTime() < deadlineNanos) {
      restartExitedProcesses();
      if (runCommand("status").exitCode() == 0) {
        return true;
      }
      Thread.sleep(500);
    }
    return false;
  }

  void restartExitedProcesses() throws IOException {
    for (ManagedProcess process : processes) {
      process.restartIfExited();
    }
  }

  /** Runs a novara command with the direct cluster file. Any thread may call it. */
  CommandResult runCommand(String... arguments) throws IOException, InterruptedException {
    var command =
        Stream.concat(
                Stream.of(installationLink.resolve("bin/novara").toString()), Stream.of(arguments))
            .toList();
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("NOVARA_CONFIG", directory.resolve("cluster.toml").toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    Files.writeString(
        directory.resolve("commands.log"),
        "$ " + String.join(" ", arguments) + "\n" + output,
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    return new CommandResult(process.waitFor(), output);
  }

  /** Returns the output of a command that must succeed. */
  String runRequiredCommand(String... arguments) throws IOException, InterruptedException {
    CommandResult result = runCommand(arguments);
    if (result.exitCode() != 0) {
      throw new NovaraException(
          "novara " + arguments[0] + " failed; see " + directory.resolve("commands.log"));
    }
    return result.output();
  }

  private void addServers(String role, List<ManagedProcess> group) throws IOException {
    for (int index = 0; index < root.path(role).size(); index++) {
      String name = role + index;
      addProcess(
          name,
          List.of(
              installationLink.resolve("bin/novara").toString(),
              role,
              "--index=" + index,
              "--config=" + writeClusterFile(name)),
          group);
    }
  }

  private ManagedProcess addProcess(String name, List<String> command, List<ManagedProcess> group)
      throws IOException {
    var process =
        new ManagedProcess(name, command, INSTALLATION_DIRECTORY, directory, supervisor, findings);
    group.add(process);
    processes.add(process);
    return process;
  }

  /** Writes the cluster file of one process, in which the other replicas' ports are proxies. */
  private Path writeClusterFile(String processName) throws IOException {
    if (settings.isSpinning() || processName.startsWith("guard")) {
      return configFile;
    }
    ObjectNode copy = root.deepCopy();
    String key = processName.matches("(client|gateway).*") ? "feed_port" : "port";
    int index = 0;
    for (JsonNode replica : copy.required("replica")) {
      var route = new Route(processName, "replica" + index++);
      if (!route.destination().equals(processName)) {
        ((ObjectNode) replica).put(key, network.addLink(route, replica.required(key).asInt()));
      }
    }
    for (int gatewayIndex = 0;
        config.gateways().size() > 1 && gatewayIndex < config.gateways().size();
        gatewayIndex++) {
      addGatewayProxies(
          new Route(processName, "gateway" + gatewayIndex),
          (ObjectNode) copy.required("gateway").required(gatewayIndex));
    }
    Path file = directory.resolve(processName + ".toml");
    EditableToml.writeTree(file, copy);
    return file;
  }

  /** Changes the cluster file of {@code server}. In a spinning cluster, it has none of its own. */
  void editClusterFile(ManagedProcess server, Consumer<ObjectNode> editor) throws IOException {
    Path file = directory.resolve(server.getName() + ".toml");
    ObjectNode tree = EditableToml.readTree(file);
    editor.accept(tree);
    EditableToml.writeTree(file, tree);
  }

  private void addGatewayProxies(Route route, ObjectNode gateway) throws IOException {
    if (route.source().startsWith("client")) {
      gateway.put("binary_port", network.addLink(route, gateway.required("binary_port").asInt()));
    } else if (route.source().startsWith("sequencer")) {
      JsonNode ports = gateway.required("ingress_ports");
      ArrayNode proxyPorts = gateway.putArray("ingress_ports");
      for (JsonNode port : ports) {
        proxyPorts.add(network.addLink(route, port.asInt()));
      }
    }
  }

  @Override
  public void close() throws IOException {
    supervisor.close();
    network.close();
    // The deletion of the directory would follow the link.
    Files.delete(installationLink);
  }
}
