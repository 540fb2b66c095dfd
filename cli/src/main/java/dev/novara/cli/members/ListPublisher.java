package dev.novara.cli.members;

import dev.novara.cluster.command.ControlSender;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.MemberEditor;
import dev.novara.protocol.net.MemberList;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.Principal.Role;
import dev.novara.protocol.net.ServerProbe;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Sends the editor's member list to the servers, and waits until they use it. */
final class ListPublisher {
  static final String ADOPTION_ADVICE =
      "each host needs this host's public.keys, and a replica must be able to write to its key directory";

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  /**
   * The state after a publication. It omits the member that is being changed.
   *
   * @param outdatedServers those that run, and still use another list
   */
  record Result(Set<Principal> currentReplicas, List<Principal> outdatedServers) {
    String formatOutdatedServers() {
      return outdatedServers.stream().map(Principal::getName).collect(Collectors.joining(", "));
    }
  }

  @FunctionalInterface
  private interface ServerCall<T> {
    T callServer(Principal server, InetSocketAddress address) throws IOException;
  }

  private final ClusterConfig config;
  private final MemberEditor editor;
  private final Principal target;
  private final Duration timeout;

  /**
   * Each call waits for those that do not answer, so they are asked again only if a quorum needs
   * them.
   */
  private final Set<Principal> silentServers = new HashSet<>();

  /** Those that neither answered nor refused the last call. */
  private final Set<Principal> slowServers = ConcurrentHashMap.newKeySet();

  /** {@code config} has the addresses from before the change of {@code target}. */
  ListPublisher(ClusterConfig config, MemberEditor editor, Principal target, Duration timeout) {
    this.config = config;
    this.editor = editor;
    this.target = target;
    this.timeout = timeout;
  }

  /** Adds to the editor's list each change that only the servers know. */
  void collectChanges() {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Map<Principal, MemberList> lists = callServers(editor::exchangeLists);
    while (selectOtherReplicas(lists.keySet()).size() < Limits.QUORUM_SIZE
        && !selectOtherReplicas(slowServers).isEmpty()
        && System.nanoTime() - deadlineNanos < 0) {
      silentServers.clear();
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      lists = callServers(editor::exchangeLists);
    }
    checkQuorum(selectOtherReplicas(lists.keySet()), "answer");
    editor.mergeLists(lists.values());
  }

  /**
   * Returns once three replicas besides the target have flushed the list. It waits up to the
   * timeout for all other running servers.
   */
  Result publishList() {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Map<Principal, Long> previousVersions = Map.of();
    try (var sender = new ControlSender(config, (int) timeout.toSeconds())) {
      while (true) {
        Map<Principal, Long> versions = callServers(this::sendList);
        long version = editor.getList().getVersion();
        // A replica that has lost its disk since its first answer must have given that answer again
        // after those of the others.
        Set<Principal> currentReplicas = selectOtherReplicas(versions.keySet());
        Map<Principal, Long> firstVersions = previousVersions;
        currentReplicas.removeIf(
            replica ->
                versions.getOrDefault(replica, 0L) != version
                    || firstVersions.getOrDefault(replica, 0L) != version);
        boolean hasQuorum = currentReplicas.size() >= Limits.QUORUM_SIZE;
        List<Principal> outdatedServers = new ArrayList<>(versions.keySet());
        outdatedServers.removeIf(server -> versions.getOrDefault(server, 0L) == version);
        if (hasQuorum) {
          sender.readReports().stream()
              .filter(report -> report.getMembersVersion() != version)
              .forEach(
                  report -> outdatedServers.add(Principal.ofSequencer(report.getSequencerIndex())));
        } else if (!previousVersions.isEmpty() || versions.isEmpty()) {
          silentServers.clear();
        }
        outdatedServers.removeIf(target::equals);
        if ((hasQuorum && outdatedServers.isEmpty()) || System.nanoTime() - deadlineNanos > 0) {
          checkQuorum(
              currentReplicas,
              "have stored the member list"
                  + (outdatedServers.isEmpty() ? "" : " (" + ADOPTION_ADVICE + ")"));
          return new Result(currentReplicas, outdatedServers);
        }
        previousVersions = versions;
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  /** Lets a replaced server stop, if it still runs at its former {@code address}. */
  void notifyFormerServer(InetSocketAddress address) {
    try {
      editor.sendList(address);
    } catch (IOException _) {
      // It has stopped, or learns of the list from the next server that it reaches.
    }
  }

  /** Only the handshake authenticates the version that the server has. */
  private long sendList(Principal server, InetSocketAddress address) throws IOException {
    long claimedVersion = editor.exchangeLists(server, address).getVersion();
    return claimedVersion == editor.getList().getVersion()
        ? ServerProbe.run(editor.getCredentials(), address, server, PROBE_TIMEOUT).membersVersion()
        : 0;
  }

  private Set<Principal> selectOtherReplicas(Set<Principal> servers) {
    return servers.stream()
        .filter(server -> server.role() == Role.REPLICA && !server.equals(target))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void checkQuorum(Set<Principal> replicas, String condition) {
    if (replicas.size() < Limits.QUORUM_SIZE) {
      throw new NovaraException(
          "only %d replicas%s %s, but a quorum needs %d; check 'novara status', and repeat the command"
              .formatted(
                  replicas.size(),
                  target.role() == Role.REPLICA ? " besides " + target.getName() : "",
                  condition,
                  Limits.QUORUM_SIZE));
    }
  }

  /** Calls each server that listens, all at once, and returns the results of those that answer. */
  private <T> Map<Principal, T> callServers(ServerCall<T> call) {
    Map<Principal, T> results = new ConcurrentHashMap<>();
    Map<Principal, InetSocketAddress> addresses = listAddresses();
    addresses.keySet().removeAll(silentServers);
    slowServers.clear();
    addresses.entrySet().stream()
        .map(
            entry ->
                CompletableFuture.runAsync(
                    () -> {
                      try {
                        results.put(
                            entry.getKey(), call.callServer(entry.getKey(), entry.getValue()));
                      } catch (ConnectException _) {
                        // The server is down.
                      } catch (IOException _) {
                        slowServers.add(entry.getKey());
                      }
                    },
                    task -> Thread.ofPlatform().daemon().start(task)))
        .toList()
        .forEach(CompletableFuture::join);
    addresses.keySet().stream()
        .filter(server -> !results.containsKey(server))
        .forEach(silentServers::add);
    return results;
  }

  private Map<Principal, InetSocketAddress> listAddresses() {
    Map<Principal, InetSocketAddress> addresses = new LinkedHashMap<>();
    for (int index = 0; index < config.replicas().size(); index++) {
      addresses.put(Principal.ofReplica(index), config.replicas().get(index).getAddress());
    }
    for (int index = 0; index < config.gateways().size(); index++) {
      addresses.put(Principal.ofGateway(index), config.gateways().get(index).getIngressAddress(0));
    }
    return addresses;
  }
}
