package dev.novara.protocol.net;

import dev.novara.protocol.Limits;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Counts the replicas besides a changed member that have flushed a list. A replica can lose the
 * list with its disk, so each must confirm it again after the confirmations of the others.
 */
public final class ListConfirmations {
  private final Principal target;
  private Map<Principal, MemberList> previousLists = Map.of();
  private int replicaCount;

  public ListConfirmations(Principal target) {
    this.target = target;
  }

  /** Returns how many of {@code servers} count for a quorum. */
  public int countOtherReplicas(Set<Principal> servers) {
    return (int)
        servers.stream()
            .filter(server -> server.role() == Principal.Role.REPLICA && !server.equals(target))
            .count();
  }

  /** Takes the authenticated answers to one query of all servers. */
  public void addAnswers(Map<Principal, MemberList> lists, MemberList expected) {
    replicaCount =
        countOtherReplicas(
            lists.keySet().stream()
                .filter(server -> expected.equals(lists.get(server)))
                .filter(server -> expected.equals(previousLists.get(server)))
                .collect(Collectors.toSet()));
    previousLists = lists;
  }

  public int getReplicaCount() {
    return replicaCount;
  }

  public boolean hasQuorum() {
    return replicaCount >= Limits.QUORUM_SIZE;
  }
}
