package dev.novara.cluster.command;

import dev.novara.cluster.config.Members;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.LaneOwner;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Creates the steps that record this host's lane grants in the log. */
public final class GrantSteps {
  private GrantSteps() {}

  /** Returns the {@link LaneOwner#sequencerMask} of the hosts that match {@code hostFilter}. */
  public static int getSequencerMask(ClusterConfig config, Predicate<String> hostFilter) {
    return IntStream.range(0, config.sequencers().size())
        .filter(index -> hostFilter.test(config.sequencers().get(index).host()))
        .map(index -> 1 << index)
        .sum();
  }

  public static ControlStep createGrantStep(ClusterConfig config, LaneGrant grant) {
    var owner =
        new LaneOwner(
            LaneOwner.hashName(grant.userName()), getSequencerMask(config, Members::isLocalHost));
    return new ControlStep(ControlKind.GRANT_LANE, 0, grant.lane(), owner.encode());
  }
}
