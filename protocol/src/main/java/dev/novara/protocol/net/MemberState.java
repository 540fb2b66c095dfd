package dev.novara.protocol.net;

import java.util.List;

/**
 * The part of a {@link MemberList} that replication depends on.
 *
 * @param replicaIds the {@link MemberEntry#serverId} of each replica, by index
 */
public record MemberState(long version, List<Long> replicaIds) {
  public static final MemberState INITIAL = MemberList.EMPTY.createState();

  public MemberState {
    replicaIds = List.copyOf(replicaIds);
  }
}
