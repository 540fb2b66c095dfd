package dev.novara.cluster.command;

import dev.novara.cluster.config.Role;
import dev.novara.protocol.ClusterConfig;
import dev.novara.replica.ReplicaProcess;
import dev.novara.replica.storage.disk.Disk;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "replica",
    description = "Runs a replica, which stores the log, votes and serves the feed.")
public class ReplicaCommand extends ServeCommand {
  @Option(
      names = "--accept-lost-steps",
      paramLabel = "STEP",
      description =
          "Gives up the final steps up to STEP that no replica has. The replica's log names STEP.")
  private long lastLostStep;

  protected ReplicaCommand() {
    super(Role.REPLICA);
  }

  @Override
  protected AutoCloseable startProcess(ClusterConfig config, int index) {
    return ReplicaProcess.start(
        config, index, lastLostStep, this::decorateNetwork, this::decorateDisk);
  }

  protected Disk decorateDisk(Disk disk) {
    return disk;
  }
}
