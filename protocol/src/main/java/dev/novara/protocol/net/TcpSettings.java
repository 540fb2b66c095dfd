package dev.novara.protocol.net;

import dev.novara.protocol.Limits;
import dev.novara.protocol.net.Principal.Role;
import java.util.Set;

/**
 * The access rule and memory limits of a {@link TcpNetwork}.
 *
 * @param acceptedRoles the roles that may connect to a listening port
 * @param maxReceivedFrameBytes a longer frame closes its connection
 * @param sendQueueBytes the queue of each connection; a frame takes 20 bytes more than its length
 * @param preallocatedConnectionCount connections whose buffers are allocated at construction, so
 *     that opening them does not stall the polling thread
 */
public record TcpSettings(
    Set<Role> acceptedRoles,
    int maxReceivedFrameBytes,
    int sendQueueBytes,
    int preallocatedConnectionCount) {
  /** For sequencers and for the replication port of a replica. Participants cannot connect. */
  public static final TcpSettings REPLICATION =
      new TcpSettings(
          Set.of(Role.REPLICA, Role.SEQUENCER, Role.OPERATOR, Role.MONITOR),
          Network.MAX_FRAME_BYTES,
          2 << 20,
          8);

  /** For the feed port of a replica, which receives only short requests. */
  public static final TcpSettings FEED_SERVER =
      new TcpSettings(
          Set.of(Role.LANE, Role.FIRM, Role.OPERATOR, Role.REPLICA, Role.GATEWAY, Role.SEQUENCER),
          64,
          256 << 10,
          0);

  /** For a monitor, which receives the statuses and epoch histories of the replicas. */
  public static final TcpSettings MONITOR =
      new TcpSettings(Set.of(), Network.MAX_FRAME_BYTES, 16 << 10, Limits.REPLICA_COUNT);

  /** For both ends of the link between an ingress thread and a gateway. */
  public static final TcpSettings INGRESS =
      new TcpSettings(Set.of(Role.SEQUENCER), 64 << 10, 16 << 20, 2);

  /** For a replica that fetches old blocks from one peer at a time. */
  public static final TcpSettings BACKFILL =
      new TcpSettings(Set.of(), Network.MAX_FRAME_BYTES, 4 << 10, 1);

  /** For feed clients. */
  public static final TcpSettings FEED_CLIENT = new TcpSettings(Set.of(), 128 << 10, 4 << 10, 1);

  public TcpSettings {
    acceptedRoles = Set.copyOf(acceptedRoles);
  }
}
