package dev.novara.protocol.feed;

import dev.novara.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The result of a STATUS request with the option {@link #OPTION}.
 *
 * @param replicaIds the server id of each replica in the sender's member list, or none from release
 *     0.6.0, which ignores the option
 */
public record StatusReply(List<Long> replicaIds, ReplicaStatus status) {
  public static final int OPTION = 1;

  private static final int IDS_BYTES = Limits.REPLICA_COUNT * Long.BYTES;
  private static final int PLAIN_STATUS_BYTES = 64;

  public StatusReply {
    replicaIds = List.copyOf(replicaIds);
  }

  public static StatusReply decode(byte[] bytes) {
    if (bytes.length <= PLAIN_STATUS_BYTES) {
      return new StatusReply(List.of(), ReplicaStatus.decode(bytes));
    }
    ByteBuffer buffer = FeedMessages.wrapBytes(bytes);
    return new StatusReply(
        Stream.generate(buffer::getLong).limit(Limits.REPLICA_COUNT).toList(),
        ReplicaStatus.decode(Arrays.copyOfRange(bytes, IDS_BYTES, bytes.length)));
  }

  public byte[] encode() {
    byte[] statusBytes = status.encode();
    byte[] bytes = new byte[replicaIds.size() * Long.BYTES + statusBytes.length];
    ByteBuffer buffer = FeedMessages.wrapBytes(bytes);
    replicaIds.forEach(buffer::putLong);
    buffer.put(statusBytes);
    return bytes;
  }
}
