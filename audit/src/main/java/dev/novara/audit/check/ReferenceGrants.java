package dev.novara.audit.check;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.LaneOwner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The lane grants of docs/security.md: a lane has one user at a time, on any set of hosts. */
final class ReferenceGrants {
  private static final LaneOwner NO_OWNER = new LaneOwner(0, 0);

  private final Map<Integer, LaneOwner> ownersByLane = new HashMap<>();

  /** Applies a grant or its end, and returns false if the step is rejected. */
  boolean applyControl(ControlStep control) {
    LaneOwner named = LaneOwner.decode(control.value());
    LaneOwner owner = ownersByLane.getOrDefault(control.operand(), NO_OWNER);
    boolean isGrant = control.kind() == ControlKind.GRANT_LANE;
    if (!owner.equals(NO_OWNER) && owner.nameHash() != named.nameHash()) {
      return !isGrant;
    }
    int mask =
        isGrant
            ? owner.sequencerMask() | named.sequencerMask()
            : owner.sequencerMask() & ~named.sequencerMask();
    ownersByLane.put(
        control.operand(), mask == 0 ? NO_OWNER : new LaneOwner(named.nameHash(), mask));
    return true;
  }

  boolean isEqualTo(List<LaneOwner> owners) {
    return IntStream.range(0, owners.size())
        .allMatch(lane -> owners.get(lane).equals(ownersByLane.getOrDefault(lane, NO_OWNER)));
  }
}
