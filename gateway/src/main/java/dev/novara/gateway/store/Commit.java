package dev.novara.gateway.store;

import java.util.Map;

/**
 * One transaction of a firm's {@link Store}. See {@link CommitCodec} for its form in the log.
 *
 * @param index the count of the firm's earlier commits. Index 0 discards any earlier state.
 * @param writerId the random id of the owner that wrote it
 * @param reportedStep the last step of the firm that is completely reported, or 0
 * @param lastRequestId for an import, an upper bound of the ids of the store's orders; else 0
 * @param changes the new values, in which an empty one is a deletion
 */
public record Commit(
    long index, long writerId, long reportedStep, long lastRequestId, Map<Key, byte[]> changes) {
  static final byte[] DELETED = {};
}
