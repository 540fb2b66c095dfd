package dev.novara.protocol.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * The result of one PRUNE request, which archives a bounded amount.
 *
 * @param failure why a file was not archived, or the name of a damaged one; otherwise empty
 */
public record PruneResult(int segmentCount, String failure) {
  public static PruneResult decode(byte[] bytes) {
    return FeedMessages.decodeFully(
        "prune result",
        bytes,
        buffer -> new PruneResult(buffer.getInt(), UTF_8.decode(buffer).toString()));
  }

  public byte[] encode() {
    byte[] text = failure.getBytes(UTF_8);
    byte[] bytes = new byte[Integer.BYTES + text.length];
    FeedMessages.wrapBytes(bytes).putInt(segmentCount).put(text);
    return bytes;
  }
}
