package dev.novara.gateway.orders;

import java.util.HashMap;
import java.util.Map;

/**
 * The ids of each firm's latest orders and replacements that were rejected or not applied. A later
 * request that was created while one was pending must not name it.
 */
public final class UnappliedIds {
  private final Map<Integer, IdRing> ringsByFirm = new HashMap<>();

  private static final class IdRing {
    final long[] ids = new long[PendingRequests.MAX_COUNT];
    long count;
  }

  public void addRequest(LaneRequest request) {
    if (!request.isCancel() && !containsId(request.firm(), request.id())) {
      IdRing ring = ringsByFirm.computeIfAbsent(request.firm(), _ -> new IdRing());
      ring.ids[(int) (ring.count++ % ring.ids.length)] = request.id();
    }
  }

  public boolean containsId(int firm, long id) {
    IdRing ring = ringsByFirm.get(firm);
    for (int index = 0; ring != null && index < Math.min(ring.count, ring.ids.length); index++) {
      if (ring.ids[index] == id) {
        return true;
      }
    }
    return false;
  }
}
