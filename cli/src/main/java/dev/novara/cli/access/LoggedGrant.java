package dev.novara.cli.access;

import dev.novara.cli.FeedAccess;
import dev.novara.cli.control.ControlOptions;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.GrantSteps;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.net.Principal;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads and changes the log's record of one lane's owner. */
record LoggedGrant(ControlOptions control, ClusterConfig config, int lane) {
  LaneOwner queryOwner() {
    try (FeedQueries queries =
        FeedAccess.load(config, Principal.OPERATOR, control.getTimeout()).openQueries()) {
      return queries.getLaneOwners().get(lane);
    }
  }

  /** Fails if another user has the lane on any host. */
  void addLocalHost(LaneGrant grant) {
    if (control.sendControl(GrantSteps.createGrantStep(config, grant)).resultCode()
        != ResultCode.ACCEPTED) {
      throw new NovaraException(
          "lane %d is granted to another user on %s; run 'novara lane revoke' there first"
              .formatted(lane, formatHosts(queryOwner())));
    }
  }

  /** Also removes the sequencers that the cluster file no longer has. */
  void removeHosts(long nameHash, int sequencerMask) {
    int removedSequencers =
        LaneOwner.ALL_SEQUENCERS & ~GrantSteps.getSequencerMask(config, _ -> true);
    var owner = new LaneOwner(nameHash, sequencerMask | removedSequencers);
    control.submitControl(new ControlStep(ControlKind.END_LANE_GRANT, 0, lane, owner.encode()));
  }

  String formatHosts(LaneOwner owner) {
    return IntStream.range(0, LaneOwner.MASK_BITS)
        .filter(index -> (owner.sequencerMask() >> index & 1) != 0)
        .mapToObj(
            index ->
                index < config.sequencers().size()
                    ? config.sequencers().get(index).host()
                    : "the former host of sequencer" + index)
        .distinct()
        .collect(Collectors.joining(", "));
  }
}
