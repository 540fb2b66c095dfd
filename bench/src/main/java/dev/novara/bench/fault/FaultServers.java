package dev.novara.bench.fault;

import dev.novara.cluster.command.EnumNames;
import dev.novara.cluster.command.ExtensionCommand;
import dev.novara.cluster.command.ReplicaCommand;
import dev.novara.cluster.command.SequencerCommand;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.JvmRole;
import dev.novara.cluster.launch.ServerCommands;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.net.Network;
import dev.novara.replica.storage.disk.Disk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Servers whose network and disk obey a {@link FaultSwitch}. */
public final class FaultServers {
  private FaultServers() {}

  /** Returns the production commands, unless one of {@code faults} needs a switch. */
  public static ServerCommands selectCommands(List<Fault> faults) {
    boolean needsSwitch =
        faults.stream()
            .map(Fault::action)
            .anyMatch(
                action -> action == Fault.Action.PARTITION || action == Fault.Action.SLOW_DISK);
    return needsSwitch ? FaultServers::createCommand : ServerCommands.PRODUCTION;
  }

  /** The file outlives restarts of the process. */
  static Path getSwitchFile(ClusterConfig config, Member member) {
    return config.countersDirectory().resolveSibling(member.getName() + ".faults");
  }

  private static List<String> createCommand(
      ClusterConfig config, Member member, List<String> options) {
    if (member.role() == Role.GUARD || member.role() == Role.GATEWAY) {
      return ServerCommands.PRODUCTION.createCommand(config, member, options);
    }
    Path switchFile = getSwitchFile(config, member);
    if (Files.notExists(switchFile)) {
      FaultSwitch.create(switchFile);
    }
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "bench-" + EnumNames.toLowerCase(member.role()),
                "--fault-switch",
                switchFile.toString()));
    arguments.addAll(options);
    return JvmRole.valueOf(member.role().name()).createCommand(List.of(), arguments);
  }

  /** A replica that can be partitioned and whose disk can be slowed. */
  @Command(name = "bench-replica", hidden = true)
  public static final class Replica extends ReplicaCommand implements ExtensionCommand {
    @Option(names = "--fault-switch", required = true)
    private Path switchFile = Path.of("");

    @Override
    protected Network decorateNetwork(Network network) {
      return FaultSwitch.open(switchFile).decorateNetwork(network);
    }

    @Override
    protected Disk decorateDisk(Disk disk) {
      return FaultSwitch.open(switchFile).decorateDisk(disk);
    }
  }

  /** A sequencer that can be partitioned. */
  @Command(name = "bench-sequencer", hidden = true)
  public static final class Sequencer extends SequencerCommand implements ExtensionCommand {
    @Option(names = "--fault-switch", required = true)
    private Path switchFile = Path.of("");

    @Override
    protected Network decorateNetwork(Network network) {
      return FaultSwitch.open(switchFile).decorateNetwork(network);
    }
  }
}
