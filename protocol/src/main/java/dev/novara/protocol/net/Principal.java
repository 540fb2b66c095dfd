package dev.novara.protocol.net;

import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueSettings;
import java.util.Locale;

/** The authenticated identity of a process. */
public record Principal(Role role, int index) {
  public static final Principal OPERATOR = new Principal(Role.OPERATOR, 0);

  /**
   * A {@code LANE} is the owner of a lane, and acts for all of its firms. The index of a {@code
   * FIRM} is its firm number, and that of the {@code OPERATOR} is 0. A {@code MONITOR} reports the
   * exit of a sequencer on its host. It has the index and the key of one of those sequencers.
   */
  public enum Role {
    REPLICA,
    SEQUENCER,
    LANE,
    OPERATOR,
    FIRM,
    MONITOR,
    GATEWAY;

    /** Returns whether the role's only peers are the replicas, and its key can be revoked. */
    public boolean isParticipant() {
      return this == LANE || this == FIRM;
    }
  }

  public static Principal ofReplica(int index) {
    return new Principal(Role.REPLICA, index);
  }

  public static Principal ofSequencer(int index) {
    return new Principal(Role.SEQUENCER, index);
  }

  public static Principal ofGateway(int index) {
    return new Principal(Role.GATEWAY, index);
  }

  public static Principal ofLane(int index) {
    return new Principal(Role.LANE, index);
  }

  public static Principal ofFirm(int firm) {
    return new Principal(Role.FIRM, firm);
  }

  /** Returns the name in key files and messages, such as {@code replica0} or {@code operator}. */
  public String getName() {
    return role == Role.OPERATOR && index == 0
        ? "operator"
        : role.name().toLowerCase(Locale.ROOT) + index;
  }

  /** Returns whether this principal's key shows the orders of {@code firm}. */
  public boolean coversFirm(int firm, VenueSettings venue) {
    return switch (role) {
      case OPERATOR, GATEWAY -> true;
      case LANE -> firm < Limits.MAX_FIRMS && venue.getLane(firm) == index;
      case FIRM -> firm == index;
      case REPLICA, SEQUENCER, MONITOR -> false;
    };
  }
}
