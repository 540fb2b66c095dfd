package dev.novara.replica.feed;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.net.Principal;
import org.jspecify.annotations.Nullable;

/** Which firms and steps a client may see in full. */
final class FirmAccess {
  private final VenueSettings venue;
  private final Principal client;
  private final long laneMask;

  FirmAccess(VenueSettings venue, Principal client) {
    this(venue, client, -1);
  }

  private FirmAccess(VenueSettings venue, Principal client, long laneMask) {
    this.venue = venue;
    this.client = client;
    this.laneMask = laneMask;
  }

  /** Returns this access without the firms of the lanes that {@code selectedLaneMask} lacks. */
  FirmAccess selectLanes(long selectedLaneMask) {
    return new FirmAccess(venue, client, selectedLaneMask);
  }

  /** Returns whether the step concerns all firms alike, as a halt does. */
  static boolean isPublicStep(long header, int price) {
    ControlKind kind = findControlKind(header, price);
    return kind != null && kind.isPublic();
  }

  boolean isOperator() {
    return client.role() == Principal.Role.OPERATOR;
  }

  boolean isReplica() {
    return client.role() == Principal.Role.REPLICA;
  }

  /** A sequencer checks the stored grants of its host before it opens their lanes. */
  boolean administersLanes() {
    return isOperator() || client.role() == Principal.Role.SEQUENCER;
  }

  /** Returns false for a request that the client's role never needs. */
  boolean permitsRequest(int type) {
    return switch (client.role()) {
      case REPLICA -> type == FeedRequest.STATUS || type == FeedRequest.SNAPSHOT;
      case SEQUENCER ->
          type == FeedRequest.STATUS
              || type == FeedRequest.LANE_OWNERS
              || type == FeedRequest.KEY_STEP;
      default -> true;
    };
  }

  boolean canReadGatewayRecords() {
    return isOperator() || isGateway();
  }

  boolean isGateway() {
    return client.role() == Principal.Role.GATEWAY;
  }

  boolean isAnyLane() {
    return client.role() == Principal.Role.LANE;
  }

  boolean isLane(int lane) {
    return client.role() == Principal.Role.LANE && client.index() == lane;
  }

  boolean ownsFirm(int firm) {
    return client.coversFirm(firm, venue)
        && (laneMask == -1 || (laneMask >>> venue.getLane(firm) & 1) != 0);
  }

  /** A lane's key gets the rejections of its lane, and a gateway's those that name a firm. */
  boolean ownsRejection(long tag) {
    int firm = RejectionTag.getFirm(tag);
    return isLane(RejectionTag.getLane(tag)) || (isGateway() && firm >= 0 && ownsFirm(firm));
  }

  /** A MALFORMED step and some control steps belong to no firm, although their firm field is 0. */
  boolean ownsStep(long header, int price) {
    ControlKind kind = findControlKind(header, price);
    boolean hasFirm =
        kind == null ? StepBatch.unpackType(header) != OrderType.MALFORMED : kind.hasFirm();
    return hasFirm ? ownsFirm(StepBatch.unpackFirm(header)) : isOperator();
  }

  private static @Nullable ControlKind findControlKind(long header, int price) {
    return StepBatch.unpackType(header) == OrderType.CONTROL ? ControlKind.findByCode(price) : null;
  }
}
