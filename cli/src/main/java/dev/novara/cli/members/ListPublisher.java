package dev.novara.cli.members;

import dev.novara.cluster.command.ControlSender;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.ListConfirmations;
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

  /** The query that delivers a list can take the whole timeout, and a confirmation needs two. */
  private static final int MIN_QUERY_COUNT = 3;

  /**
   * The state after a publication. It omits the member that is being changed.
   *
   * @param outdatedServers those that run, and still use another list
   * @param retiredServers those with a conflicting list that a revoked operator key has signed
   */
  record Result(List<Principal> outdatedServers, List<Principal> retiredServers) {}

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

  /** Starts a round of the editor, with each change that a quorum of the replicas knows. */
  void collectChanges() {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    var confirmations = new ListConfirmations(target);
    Map<Principal, MemberList> lists = callServers(editor::exchangeLists);
    while (confirmations.countOtherReplicas(lists.keySet()) < Limits.QUORUM_SIZE
        && confirmations.countOtherReplicas(slowServers) > 0
        && System.nanoTime() - deadlineNanos < 0) {
      silentServers.clear();
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      lists = callServers(editor::exchangeLists);
    }
    checkQuorum(confirmations.countOtherReplicas(lists.keySet()), "answer");
    editor.startRound(lists.values());
  }

  /**
   * Returns once three replicas besides the target have flushed the editor's list, with its
   * proposal. It waits up to the timeout for all other running servers.
   */
  Result publishList() {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    var confirmations = new ListConfirmations(target);
    for (int queryCount = 1; ; queryCount++) {
      Map<Principal, MemberList> lists = callServers(editor::exchangeLists);
      editor.mergeLists(lists.values());
      MemberList list = editor.getOfferedList();
      // Only the handshake authenticates the version that the server has.
      lists = selectAuthenticLists(lists, list);
      confirmations.addAnswers(lists, list);
      var result = new Result(new ArrayList<>(), new ArrayList<>());
      lists.forEach(
          (server, serverList) -> {
            if (!serverList.equals(list) && !server.equals(target)) {
              (editor.isSignerRetired(serverList) ? result.retiredServers : result.outdatedServers)
                  .add(server);
            }
          });
      if (confirmations.hasQuorum()) {
        editor.onListConfirmed();
        result.outdatedServers.addAll(listOutdatedSequencers(list));
      } else if (queryCount > 1 || lists.isEmpty()) {
        silentServers.clear();
      }
      boolean isComplete = result.outdatedServers.isEmpty();
      boolean isExpired = queryCount >= MIN_QUERY_COUNT && System.nanoTime() - deadlineNanos > 0;
      if ((confirmations.hasQuorum() && isComplete) || isExpired) {
        checkQuorum(
            confirmations.getReplicaCount(),
            "have stored the member list" + (isComplete ? "" : " (" + ADOPTION_ADVICE + ")"));
        return result;
      }
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }
  }

  static String formatNames(List<Principal> servers) {
    return servers.stream().map(Principal::getName).collect(Collectors.joining(", "));
  }

  /** Lets a replaced server stop, if it still runs at its former {@code address}. */
  void notifyFormerServer(InetSocketAddress address) {
    try {
      editor.sendList(address);
    } catch (IOException _) {
      // It has stopped, or learns of the list from the next server that it reaches.
    }
  }

  /** Omits each server that claims to have {@code expected}, but does not prove its version. */
  private Map<Principal, MemberList> selectAuthenticLists(
      Map<Principal, MemberList> lists, MemberList expected) {
    return callServers(
        (server, address) -> {
          MemberList list = lists.getOrDefault(server, MemberList.EMPTY);
          return !list.equals(expected)
                  || ServerProbe.run(editor.getCredentials(), address, server, PROBE_TIMEOUT)
                          .membersVersion()
                      == expected.getVersion()
              ? list
              : MemberList.EMPTY;
        });
  }

  private List<Principal> listOutdatedSequencers(MemberList list) {
    try (var sender = new ControlSender(config, (int) timeout.toSeconds())) {
      return sender.readReports().stream()
          .filter(report -> report.getMembersVersion() != list.getVersion())
          .map(report -> Principal.ofSequencer(report.getSequencerIndex()))
          .filter(sequencer -> !sequencer.equals(target))
          .toList();
    }
  }

  private void checkQuorum(int replicaCount, String condition) {
    if (replicaCount < Limits.QUORUM_SIZE) {
      throw new NovaraException(
          "only %d replicas%s %s, but a quorum needs %d; check 'novara status', and repeat the command"
              .formatted(
                  replicaCount,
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
