package dev.novara.distribution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.novara.cli.CommandResult;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.platform.thread.CpuList;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Unpacks the archive, and uses it as someone without a checkout would. */
@EnabledIfSystemProperty(
    named = "novara.archive",
    matches = ".+",
    disabledReason = "needs -Parchive")
class ArchiveTest {
  private static final Pattern RELATIVE_LINK =
      Pattern.compile("]\\((?!https?:)([^)#\\s]+)[^)]*\\)");
  private static final List<String> SERVER_COMMANDS = List.of("replica", "sequencer", "guard");

  @TempDir private static Path directory;
  private static Path installationDirectory;
  private static String version;

  @BeforeAll
  static void unpackArchive() {
    Path archive = Path.of(System.getProperty("novara.archive"));
    CommandResult.runProcess(
            new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", directory.toString()))
        .assertSuccess();
    String name = archive.getFileName().toString().replace(".tar.gz", "");
    installationDirectory = directory.resolve(name);
    version = name.substring("novara-".length());
  }

  @Test
  void theClassPathOfServersHoldsOnlyTheProduct() throws IOException {
    Set<String> packageNames = new HashSet<>();
    try (var jars = Files.newDirectoryStream(installationDirectory.resolve("lib"), "*.jar")) {
      for (Path jar : jars) {
        listEntries(jar).stream()
            .filter(name -> name.startsWith("dev/novara/") && name.endsWith(".class"))
            .forEach(name -> packageNames.add(name.split("/", -1)[2]));
      }
    }
    assertThat(packageNames)
        .containsExactlyInAnyOrder(
            "protocol",
            "platform",
            "book",
            "consensus",
            "client",
            "sequencer",
            "replica",
            "cluster",
            "cli");
  }

  @Test
  void serversHaveNoFaultSwitch() {
    for (String command : SERVER_COMMANDS) {
      CommandResult result = runNovara(command, "--index=0", "--fault-switch=file");
      // A sequencer's JVM prints this line before any code of the product runs.
      String errorOutput =
          result
              .errorOutput()
              .replace("WARNING: Using incubator modules: jdk.incubator.vector\n", "");
      new CommandResult(result.exitCode(), result.output(), errorOutput)
          .assertUserError("--fault-switch");
    }
    runNovara("bench-replica", "--index=0", "--fault-switch=file").assertUserError("bench-replica");
  }

  @Test
  void helpListsTheToolsAndTheSimulatorRuns() {
    assertThat(runNovara("--version").assertSuccess()).isEqualTo("novara " + version + "\n");
    assertThat(runNovara("--help").assertSuccess()).contains("  bench ", "  demo ", "  simulate ");
    assertThat(runNovara("simulate").assertSuccess()).contains("1 seeds passed");
  }

  @Test
  void theDemoRunsProductionServers() throws InterruptedException, IOException {
    List<Integer> cpus =
        CpuAffinity.getAllowedCpus().stream().limit(CpuLayout.MIN_LOCAL_CLUSTER_CPUS / 2).toList();
    ProcessBuilder builder = createBuilder("demo");
    builder.command().addAll(0, List.of("taskset", "-c", CpuList.format(cpus)));
    var demo = CompletableFuture.supplyAsync(() -> CommandResult.runProcess(builder));
    Set<String> serverClassPaths = new HashSet<>();
    while (!demo.isDone()) {
      ProcessHandle.current()
          .descendants()
          .map(process -> List.of(process.info().arguments().orElse(new String[0])))
          .filter(
              arguments ->
                  arguments.contains("--index")
                      && arguments.stream().anyMatch(SERVER_COMMANDS::contains))
          .forEach(arguments -> serverClassPaths.add(arguments.get(arguments.indexOf("-cp") + 1)));
      Thread.sleep(Duration.ofMillis(200));
    }

    assertThat(demo.join().assertSuccess()).contains("History ok");
    try (Stream<Path> files = Files.list(installationDirectory.resolve("lib"))) {
      List<String> jars =
          files.map(Path::toString).filter(name -> name.endsWith(".jar")).sorted().toList();
      assertThat(serverClassPaths).containsExactly(String.join(":", jars));
    }
  }

  @Test
  void aNewClusterTakesAFirstOrderOverFix() throws Exception {
    String config = "--config=" + directory.resolve("fix/cluster.toml");
    Process cluster =
        createBuilder("cluster", config, "--sleep", "--book-capacity=100")
            .redirectError(directory.resolve("fix.log").toFile())
            .start();
    try {
      assertThat(cluster.inputReader().readLine()).startsWith("export NOVARA_CONFIG");
      // That firm is on the gateway's lane, so the command uses the binary protocol.
      runNovara("order", config, "--firm=97", "--side=sell", "--price=100", "--quantity=9")
          .assertSuccess();
      String script = installationDirectory.resolve("examples/fix/first_order.py").toString();
      var client = new ProcessBuilder("python3", script, config, "buy", "100", "5");
      assertThat(CommandResult.runProcess(client).assertSuccess())
          .contains("|56=FIRM48|", "|150=0|", "|150=F|");
      assertThat(runNovara("status", config).output()).containsPattern("gateway0 .* running");
    } finally {
      cluster.destroy();
      cluster.waitFor();
    }
  }

  /** Every other test runs sleeping threads, but production spins. */
  @Test
  void aSpinningClusterKeepsItsHistoryAcrossAFailover() throws IOException {
    assumeTrue(CpuLayout.chooseForLocalCluster().isDedicated(), "too few CPUs to spin");
    Path reportFile = directory.resolve("report.json");

    CommandResult result =
        runNovara(
            "bench",
            "--workload=" + installationDirectory.resolve("workloads/steady.toml"),
            "--rate-scale=0.05",
            "--fault=kill:sequencer@1500",
            "--json=" + reportFile);

    assertThat(result.assertSuccess()).contains("History ok");
    assertThat(result.errorOutput()).doesNotContain("threads sleep");
    JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
    assertThat(report.get("bound_us").asInt()).isEqualTo(5);
    assertThat(report.get("finalized").asLong()).isPositive();
    assertThat(report.get("failover_ms").asDouble()).isPositive();
  }

  @Test
  void everyRelativeLinkHasATarget() throws IOException {
    List<Path> targets = new ArrayList<>();
    try (Stream<Path> files = Files.walk(installationDirectory)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        Matcher matcher = RELATIVE_LINK.matcher(Files.readString(page));
        while (matcher.find()) {
          targets.add(page.resolveSibling(matcher.group(1)));
        }
      }
    }
    assertThat(targets).isNotEmpty().filteredOn(Files::notExists).isEmpty();
  }

  @Test
  void theMavenRepositoryHoldsTheClientAndItsDependencies() throws IOException {
    assertThat(getArtifact("parent", ".pom")).isNotEmptyFile();
    for (String module : List.of("protocol", "client")) {
      for (String suffix : List.of(".pom", ".jar", "-sources.jar")) {
        assertThat(getArtifact(module, suffix)).isNotEmptyFile();
      }
    }
    assertThat(listEntries(getArtifact("client", "-sources.jar")))
        .contains("dev/novara/client/LaneClient.java");
    assertThat(listEntries(getArtifact("client", "-javadoc.jar")))
        .contains("dev/novara/client/LaneClient.html");
  }

  @Test
  void aFirmsModuleTradesWithTheClientOnTheModulePath() throws IOException {
    List<String> modulePath = new ArrayList<>();
    String jarPattern = "{novara-client,novara-protocol,agrona,bcprov}-*.jar";
    try (var jars = Files.newDirectoryStream(installationDirectory.resolve("lib"), jarPattern)) {
      jars.forEach(jar -> modulePath.add(jar.toString()));
    }
    Path classDirectory = directory.resolve("firm-module");
    int exitCode =
        ToolProvider.findFirst("javac")
            .orElseThrow()
            .run(
                System.out,
                System.err,
                "--module-path=" + String.join(":", modulePath),
                "-d",
                classDirectory.toString(),
                "src/test/resources/firm-module/module-info.java",
                "src/test/resources/firm-module/firm/FirstOrder.java");
    assertThat(exitCode).isZero();
    modulePath.add(classDirectory.toString());
    var options = new LocalClusterOptions(new VenueSettings(1, 1, 10), CpuLayout.createSleeping());
    try (var cluster = LocalCluster.start(options)) {
      ClusterConfig config = cluster.getConfig();
      var program =
          new ProcessBuilder(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "--module-path=" + String.join(":", modulePath),
              "--add-modules=ALL-MODULE-PATH",
              "--add-opens=java.base/jdk.internal.misc=org.agrona",
              "--enable-native-access=dev.novara.protocol",
              "--module=firm/firm.FirstOrder",
              config.sequencers().getFirst().laneDirectory().toString(),
              config.keyDirectory().toString(),
              config.replicas().stream()
                  .map(replica -> replica.host() + ":" + replica.feedPort())
                  .collect(Collectors.joining(",")),
              directory.resolve("firm.checkpoint").toString());

      CommandResult result = CommandResult.runProcess(program);

      assertThat(result.assertSuccess()).isEqualTo("module dev.novara.client: 1 order\n");
      assertThat(result.errorOutput()).doesNotContain("restricted method");
    }
  }

  private static Path getArtifact(String module, String suffix) {
    String name = "novara-" + module;
    return installationDirectory.resolve(
        "maven/dev/novara", name, version, name + "-" + version + suffix);
  }

  private static List<String> listEntries(Path jar) throws IOException {
    try (var file = new ZipFile(jar.toFile())) {
      return file.stream().map(ZipEntry::getName).toList();
    }
  }

  private static CommandResult runNovara(String... arguments) {
    return CommandResult.runProcess(createBuilder(arguments));
  }

  private static ProcessBuilder createBuilder(String... arguments) {
    var builder = new ProcessBuilder(installationDirectory.resolve("bin/novara").toString());
    builder.command().addAll(List.of(arguments));
    return builder.directory(directory.toFile());
  }
}
