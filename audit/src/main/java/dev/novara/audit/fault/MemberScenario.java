package dev.novara.audit.fault;

import static dev.novara.audit.fault.RandomFaultInjector.log;

import dev.novara.audit.check.ClusterCheck;
import dev.novara.audit.check.Findings;
import dev.novara.audit.check.MemberChecker.Change;
import dev.novara.audit.check.MemberChecker.Role;
import dev.novara.audit.check.Promise;
import dev.novara.audit.check.RunHistory;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.net.KeyDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.agrona.IoUtil;

/**
 * Follows docs/members.md for one server in each wave of faults. Each replica, sequencer and
 * gateway has its own key directory, and gets only the files that a command names.
 */
final class MemberScenario {
  private static final String PUBLIC_FILE_NAME = KeyDirectory.PUBLIC_FILE_NAME;
  private static final String MEMBERS_FILE_NAME = "members";

  private record Operation(String subcommand, Role role) {}

  /** A condition that may wait for a process. */
  private interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  private final AuditCluster cluster;
  private final ClusterCheck check;
  private final RandomFaultInjector injector;
  private final DiskDamage diskDamage;
  private final GatewayScenario gateway;
  private final RunHistory history;
  private final Findings findings;
  private final SplittableRandom random;

  /** Each operation occurs once before any is repeated. */
  private final List<Operation> remainingOperations = new ArrayList<>();

  MemberScenario(
      AuditCluster cluster,
      ClusterCheck check,
      RandomFaultInjector injector,
      DiskDamage diskDamage,
      GatewayScenario gateway,
      RunHistory history,
      long seed,
      Findings findings) {
    this.cluster = cluster;
    this.check = check;
    this.injector = injector;
    this.diskDamage = diskDamage;
    this.gateway = gateway;
    this.history = history;
    this.findings = findings;
    random = new SplittableRandom(seed << 32);
  }

  /** Call it before the servers start. */
  void createKeyDirectories() throws IOException {
    for (ManagedProcess server : listMembers()) {
      Path directory = Files.createDirectories(getKeyDirectory(server));
      copyFiles(server, PUBLIC_FILE_NAME, server.getName() + ".key");
      cluster.editClusterFile(server, root -> root.put("key_directory", directory.toString()));
    }
  }

  /** Changes a server during a wave of {@code kinds}. Returns false if the run cannot continue. */
  boolean runWave(List<FaultKind> kinds) throws IOException, InterruptedException {
    Operation operation = drawOperation();
    ManagedProcess server = RandomFaultInjector.choose(listServers(operation.role), random);
    String command = "member " + operation.subcommand + " " + server.getName();
    boolean isRotation = operation.subcommand.equals("rotate-key");
    injector.waitUntilReplicasAreSynced();
    history.hasMemberCommands = true;
    server.setRetiring(!isRotation);
    long delayMillis = random.nextLong(RandomFaultInjector.WAVE_MILLIS / 2);
    Future<Boolean> firstAttempt =
        startThread(
            () -> {
              Thread.sleep(delayMillis);
              return runCommand(command);
            });
    // The replacement of a replica is the one empty disk that the fault model permits.
    boolean hasProgress =
        injector.runWave(kinds.stream().filter(kind -> !DiskDamage.KINDS.contains(kind)).toList());
    if (!waitUntil(firstAttempt::isDone, command + " did not end")
        || !(firstAttempt.resultNow() || repeatCommand(command))) {
      return false;
    }
    if (isRotation) {
      copyFiles(server, MEMBERS_FILE_NAME, server.getName() + ".key");
    } else if (!startSuccessor(server, operation)) {
      return false;
    }
    if (!cluster.waitUntilHealthy(RunCommand.RECOVERY_TIMEOUT)) {
      findings.addViolation(Promise.MEMBERS, "novara status is not healthy after " + command);
      return false;
    }
    return probeServer(server, operation.role, command) && hasProgress;
  }

  private Operation drawOperation() {
    if (remainingOperations.isEmpty()) {
      for (Role role : Role.values()) {
        for (String subcommand : List.of("rotate-key", "replace", "remove")) {
          remainingOperations.add(new Operation(subcommand, role));
        }
      }
      remainingOperations.remove(new Operation("remove", Role.REPLICA));
      Collections.shuffle(remainingOperations, random);
    }
    return remainingOperations.removeLast();
  }

  /** Starts a new server at the address of the replaced or removed one. */
  private boolean startSuccessor(ManagedProcess server, Operation operation)
      throws IOException, InterruptedException {
    waitUntil(() -> !server.isAlive(), "the former " + server.getName() + " did not stop");
    server.stop(false);
    server.setRetiring(false);
    if (operation.subcommand.equals("remove")) {
      gateway.waitForTraffic();
      if (!repeatCommand("member replace " + server.getName())) {
        return false;
      }
    }
    if (operation.role == Role.REPLICA) {
      IoUtil.delete(cluster.getReplicaDirectory(server).toFile(), false);
      Files.createDirectory(cluster.getReplicaDirectory(server));
      diskDamage.discardOldCopy(server);
    }
    copyFiles(server, PUBLIC_FILE_NAME, MEMBERS_FILE_NAME, server.getName() + ".key");
    server.restart();
    return true;
  }

  /** Stops so many others of its role that the venue needs {@code server}, and records that. */
  private boolean probeServer(ManagedProcess server, Role role, String command)
      throws IOException, InterruptedException {
    List<ManagedProcess> others = new ArrayList<>(listServers(role));
    others.remove(server);
    Collections.shuffle(others, random);
    List<ManagedProcess> stoppedServers = role == Role.REPLICA ? others.subList(0, 2) : others;
    Map<String, Long> storedVersions = new TreeMap<>();
    listMembers()
        .forEach(
            member -> storedVersions.put(member.getName(), readVersion(getKeyDirectory(member))));
    log("probing " + server.getName());
    ManagedProcess.killAll(stoppedServers);
    long firstStep = findFlushedStep() + 1;
    boolean hasProgress = injector.waitForProgress();
    gateway.waitForTraffic();
    history.memberChanges.add(
        new Change(
            command,
            role,
            listServers(role).indexOf(server),
            readVersion(cluster.getConfig().keyDirectory()),
            storedVersions,
            firstStep,
            findFlushedStep()));
    stoppedServers.forEach(ManagedProcess::restart);
    return hasProgress;
  }

  private long findFlushedStep() throws InterruptedException {
    Map<Integer, ReplicaStatus> statuses = check.getStatuses();
    for (int count = 0; count < 100 && statuses.size() < 3; count++) {
      Thread.sleep(100);
      statuses = check.getStatuses();
    }
    return statuses.values().stream().mapToLong(ReplicaStatus::flushedStep).max().orElse(0);
  }

  private boolean repeatCommand(String command) throws IOException, InterruptedException {
    return waitUntil(() -> runCommand(command), command + " kept failing without faults");
  }

  private boolean runCommand(String command) throws IOException, InterruptedException {
    int exitCode = cluster.runCommand(command.split(" ", 0)).exitCode();
    log(command + " exited with " + exitCode);
    findings.addCount("failed member commands", exitCode == 0 ? 0 : 1);
    return exitCode == 0;
  }

  private boolean waitUntil(Condition condition, String failure)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RunCommand.RECOVERY_TIMEOUT.toNanos();
    while (!condition.isMet()) {
      if (System.nanoTime() > deadlineNanos) {
        findings.addViolation(Promise.MEMBERS, failure);
        return false;
      }
      cluster.restartExitedProcesses();
      Thread.sleep(200);
    }
    return true;
  }

  /** Each file appears at once, because a running server reads it. */
  private void copyFiles(ManagedProcess server, String... fileNames) throws IOException {
    for (String fileName : fileNames) {
      Path copy = getKeyDirectory(server).resolve(fileName + ".copy");
      Files.copy(
          cluster.getConfig().keyDirectory().resolve(fileName),
          copy,
          StandardCopyOption.COPY_ATTRIBUTES);
      Files.move(copy, copy.resolveSibling(fileName), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private Path getKeyDirectory(ManagedProcess server) {
    return cluster.directory.resolve("server-keys").resolve(server.getName());
  }

  private List<ManagedProcess> listMembers() {
    return cluster.getServers().stream()
        .filter(server -> !cluster.guards.contains(server))
        .toList();
  }

  private List<ManagedProcess> listServers(Role role) {
    return switch (role) {
      case REPLICA -> cluster.replicas;
      case SEQUENCER -> cluster.sequencers;
      case GATEWAY -> cluster.gateways;
    };
  }

  private static long readVersion(Path keyDirectory) {
    return KeyDirectory.open(keyDirectory).readMembers().getVersion();
  }

  private static <T> Future<T> startThread(Callable<T> callable) {
    var task = new FutureTask<>(callable);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
