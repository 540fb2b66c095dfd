package dev.novara.cli.members;

import static dev.novara.cli.CommandResult.runNovara;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.cli.CommandResult;
import dev.novara.cli.HostFiles;
import dev.novara.cli.client.ClusterLoad;
import dev.novara.cluster.command.ControlSender;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.ChildProcess;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.FreePorts;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.cluster.launch.ServerCommands;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.net.MemberEditor;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.agrona.concurrent.SystemEpochMicroClock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each process has a key directory and a cluster file of its own, as on separate hosts. */
class MemberCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Member REPLICA = new Member(Role.REPLICA, 2);

  private final Map<Member, Path> configFiles = new HashMap<>();
  private LocalCluster cluster;
  private ClusterLoad load;
  private Path operatorFile;

  @TempDir private Path hosts;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            new LocalClusterOptions(new VenueSettings(1, 1, 1_000), CpuLayout.createSleeping())
                .setServerCommands(this::createCommand));
    load = new ClusterLoad(cluster);
    operatorFile = createHost(cluster.getConfigFile());
  }

  @AfterEach
  void stopCluster() {
    if (load != null) {
      load.close();
    }
    cluster.close();
  }

  @Test
  void replacedReplicaStopsAndItsSuccessorCompletesAQuorum() throws Exception {
    Path firmFile = createHost(operatorFile);
    Path oldFile = createHost(operatorFile);
    Path oldCertificate = hosts.resolve("old.certificate");
    long step = Long.parseLong(runCommand("halt").assertSuccess().replaceAll("\\D", ""));
    runCommand("resume").assertSuccess();
    runCommand("certificate", "--step", step, "-o", oldCertificate).assertSuccess();
    List<Integer> ports = FreePorts.findPorts(2);

    runCommand("member", "replace", "replica2", "--port", ports.get(0), "--feed-port", ports.get(1))
        .assertSuccess();
    waitForExit(REPLICA, "has replaced or removed replica2");
    IoUtil.delete(cluster.getConfig().replicas().get(2).directory().toFile(), false);
    startOnNewHost(REPLICA);
    killOtherReplicas();

    load.assertNothingIsRevoked();
    assertThat(ClusterFile.read(operatorFile).replicas().get(2).feedPort()).isEqualTo(ports.get(1));
    // The firm has only the old files, and a query needs all three replicas.
    runNovara("book", "--key-of-firm=0", "--timeout-ms=" + TIMEOUT.toMillis(), "-c", firmFile)
        .assertSuccess();
    Path newCertificate = hosts.resolve("new.certificate");
    runCommand("certificate", "--step", step, "-o", newCertificate).assertSuccess();
    for (Path certificate : List.of(oldCertificate, newCertificate)) {
      runNovara("verify", certificate, "-c", firmFile).assertSuccess();
    }
    assertThat(runNovara("verify", newCertificate, "-c", oldFile).exitCode()).isNotZero();
    runCommand("member", "replace", "replica3").assertUserError("only 2 replicas besides replica3");
  }

  @Test
  void keysOfAReplicaTheLeaderAndTheOperatorAreRotatedWithoutARestart() throws IOException {
    Path thiefFile = createHost(operatorFile);
    var leader = new Member(Role.SEQUENCER, cluster.findActiveSequencer().orElseThrow());

    for (Member member : List.of(REPLICA, leader)) {
      runCommand("member", "rotate-key", member.getName()).assertSuccess();
      String fileName = member.getName() + ".key";
      Files.copy(
          getKeyDirectory(operatorFile).resolve(fileName),
          getKeyDirectory(configFiles.get(member)).resolve(fileName),
          REPLACE_EXISTING);
    }
    runCommand("member", "rotate-key", "operator").assertSuccess();
    runCommand("handover", "--to", leader.getName()).assertSuccess();
    runCommand("key", "replace", "--firm", 0).assertSuccess();
    killOtherReplicas();

    load.assertNothingIsRevoked();
    runCommand("book", "--key-of-firm", 0).assertSuccess();
    assertThat(runNovara("halt", "--timeout", 1, "-c", thiefFile).exitCode()).isNotZero();
    assertThat(runCommand("controls").assertSuccess()).doesNotContain("halted");
    assertThat(runCommand("member", "list").assertSuccess())
        .contains("replica2: new key", "operator: new key");
  }

  @Test
  void replacedLeaderHandsOverAndCannotReturn() throws Exception {
    var leader = new Member(Role.SEQUENCER, cluster.findActiveSequencer().orElseThrow());
    var standby = new Member(Role.SEQUENCER, 1 - leader.index());
    Path oldFile = createHost(operatorFile);

    runCommand("member", "replace", leader.getName()).assertSuccess();
    waitForExit(leader, "has replaced or removed");
    runCommand("member", "replace", standby.getName()).assertUserError("no standby is ready");
    configFiles.put(leader, oldFile);
    cluster.restart(leader);
    waitForExit(leader, "has replaced or removed");
    startOnNewHost(leader);
    runCommand("handover", "--to", leader.getName()).assertSuccess();

    load.assertNothingIsRevoked();
  }

  @Test
  void interruptedReplacementIsCompletedWithTheSameKey() throws Exception {
    try (var editor =
        MemberEditor.open(getKeyDirectory(operatorFile), new SystemEpochMicroClock())) {
      editor.startRound(List.of());
      editor.changeKey(REPLICA.toPrincipal(), true, List.of());
      editor.exchangeLists(
          Principal.ofReplica(0), cluster.getConfig().replicas().getFirst().getAddress());
    }
    String pendingKey = Files.readString(getKeyDirectory(operatorFile).resolve("replica2.key.new"));

    runCommand("member", "replace", "replica2").assertSuccess();
    waitForExit(REPLICA, "has replaced or removed");

    assertThat(getKeyDirectory(operatorFile).resolve("replica2.key")).hasContent(pendingKey);
    startOnNewHost(REPLICA);
    load.assertNothingIsRevoked();
  }

  @Test
  void repetitionEndsThePinOfAnInterruptedCommand() throws IOException {
    var leader = new Member(Role.SEQUENCER, cluster.findActiveSequencer().orElseThrow());
    ClusterConfig config = ClusterFile.read(operatorFile);
    var interrupted = new MemberChange(config, leader.toPrincipal(), TIMEOUT);
    interrupted.synchronizeServers();
    interrupted.prepareAbsence();
    // As after a kill, only the lock is released.
    interrupted.getEditor().close();

    runCommand("member", "rotate-key", leader.getName()).assertSuccess();

    try (var sender = new ControlSender(config, (int) TIMEOUT.toSeconds())) {
      assertThat(sender.readReports()).isNotEmpty().noneMatch(SequencerReport::isPinned);
    }
    load.assertNothingIsRevoked();
  }

  @Test
  void addedSequencerLeadsAndIsRemovedAgain() throws Exception {
    assertThat(runCommand("member", "add", "sequencer").assertSuccess())
        .contains("sequencer2 and guard2");
    Path newHost = createHost(operatorFile);
    ChildProcess sequencer = startAddedProcess(new Member(Role.SEQUENCER, 2), newHost);
    ChildProcess guard = startAddedProcess(new Member(Role.GUARD, 2), newHost);
    waitUntilHealthy();

    runCommand("handover", "--to", "sequencer2").assertSuccess();
    runCommand("member", "remove", "sequencer2").assertSuccess();
    assertThat(sequencer.getProcess().waitFor(TIMEOUT)).isTrue();
    guard.kill();
    runCommand("member", "remove", "sequencer1").assertSuccess();
    runCommand("member", "remove", "sequencer1").assertSuccess();
    runCommand("member", "rotate-key", "sequencer1").assertUserError("is removed");

    runCommand("member", "remove", "sequencer0").assertUserError("last sequencer");
    runCommand("member", "remove", "replica0").assertUserError("five replicas");
    waitUntilHealthy();
    load.assertNothingIsRevoked();
  }

  private ChildProcess startAddedProcess(Member member, Path configFile) {
    return cluster
        .getSupervisor()
        .start(
            member.getName(),
            ServerCommands.PRODUCTION.createCommand(
                cluster.getConfig(),
                member,
                List.of(
                    "--config",
                    configFile.toString(),
                    "--index",
                    Integer.toString(member.index()))),
            CpuAffinity.getAllowedCpus(),
            cluster.getDirectory().resolve(member.getName() + ".log"));
  }

  /** Leaves a quorum that needs {@link #REPLICA}. */
  private void killOtherReplicas() {
    cluster.kill(new Member(Role.REPLICA, 0));
    cluster.kill(new Member(Role.REPLICA, 1));
  }

  private void waitUntilHealthy() {
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .untilAsserted(() -> runCommand("status").assertSuccess());
  }

  private void startOnNewHost(Member member) throws IOException {
    configFiles.put(member, createHost(operatorFile));
    cluster.restart(member);
    cluster.waitUntilReady();
  }

  private void waitForExit(Member member, String expectedCause) throws InterruptedException {
    assertThat(cluster.getProcess(member).getProcess().waitFor(TIMEOUT)).isTrue();
    assertThat(cluster.getProcess(member).describeExit()).contains(expectedCause);
  }

  private CommandResult runCommand(Object... arguments) {
    String timeout =
        List.of("certificate", "book", "controls", "status").contains(arguments[0])
            ? "--timeout-ms=" + TIMEOUT.toMillis()
            : "--timeout=" + TIMEOUT.toSeconds();
    return runNovara(
        Stream.concat(Stream.of(arguments), Stream.of(timeout, "-c", operatorFile)).toArray());
  }

  private static Path getKeyDirectory(Path configFile) {
    return ClusterFile.read(configFile).keyDirectory();
  }

  /**
   * Returns the cluster file of a host that has a copy of the files of {@code configFile}'s host.
   */
  private static Path createHost(Path configFile) throws IOException {
    return HostFiles.copyKeyDirectory(
        configFile, configFile.getParent(), LocalCluster.createUniqueName());
  }

  private List<String> createCommand(ClusterConfig config, Member member, List<String> options) {
    try {
      if (!configFiles.containsKey(member)) {
        configFiles.put(member, createHost(Path.of(options.get(1))));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return ServerCommands.PRODUCTION.createCommand(
        config,
        member,
        List.of("--config", configFiles.get(member).toString(), "--index", options.get(3)));
  }
}
