package dev.novara.gateway.orders;

import org.agrona.collections.LongHashSet;

/**
 * The ids of one firm's latest orders and replacements that were rejected or not applied. A later
 * request that was created while one was pending must not name it.
 */
public final class UnappliedIds {
  private final long[] ring = new long[PendingRequests.MAX_COUNT];
  private final LongHashSet ids = new LongHashSet();
  private int nextIndex;

  public void addRequest(LaneRequest request) {
    if (!request.isCancel() && ids.add(request.id())) {
      ids.remove(ring[nextIndex]);
      ring[nextIndex] = request.id();
      nextIndex = (nextIndex + 1) % ring.length;
    }
  }

  public boolean containsId(long id) {
    return ids.contains(id);
  }
}
