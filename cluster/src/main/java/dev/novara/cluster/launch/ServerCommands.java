package dev.novara.cluster.launch;

import dev.novara.cluster.config.Member;
import dev.novara.protocol.ClusterConfig;
import java.util.List;

/** Creates the command lines of a {@link LocalCluster}'s processes. */
@FunctionalInterface
public interface ServerCommands {
  ServerCommands PRODUCTION =
      (config, member, options) ->
          JvmRole.valueOf(member.role().name()).createServerCommand(options);

  /** {@code options} are {@code --config} and {@code --index}, with their values. */
  List<String> createCommand(ClusterConfig config, Member member, List<String> options);
}
