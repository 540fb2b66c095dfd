package dev.novara.protocol.net;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;

/**
 * The part of a {@link MemberList} that replication and ingress depend on.
 *
 * @param replicaIds the {@link MemberEntry#serverId} of each replica, by index
 * @param ingressAddresses by index, for each gateway that was added or has moved; none for one that
 *     was removed
 */
public record MemberState(
    long version, List<Long> replicaIds, Map<Integer, List<InetSocketAddress>> ingressAddresses) {
  public static final MemberState INITIAL = MemberList.EMPTY.createState();

  public MemberState {
    replicaIds = List.copyOf(replicaIds);
    ingressAddresses = Map.copyOf(ingressAddresses);
  }
}
