package dev.novara.cli.servers;

import dev.novara.cluster.command.ConfigOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Writes a cluster file, with a CPU layout for this host.")
public final class InitCommand implements Callable<Integer> {
  @Mixin private ConfigOption configOption = new ConfigOption();
  @Mixin private StarterCluster starter = new StarterCluster();

  @ArgGroup(exclusive = false)
  private @Nullable Hosts hosts;

  /** The machines of a cluster whose replicas are not on this host. */
  static final class Hosts {
    @Option(
        names = "--sequencer-host",
        paramLabel = "HOST",
        required = true,
        description = "This host's name.")
    private String sequencerHost = "";

    @Option(
        names = "--replica-hosts",
        paramLabel = "HOST",
        required = true,
        split = ",",
        description = "The five replicas' hosts.")
    private List<String> replicaHosts = new ArrayList<>();
  }

  @Override
  public Integer call() {
    Path file = configOption.getFile();
    if (hosts == null) {
      starter.writeFile(file);
      System.out.printf("Wrote %1$s. Start the cluster with: novara cluster --config %1$s%n", file);
    } else {
      starter.writeFile(file, hosts.sequencerHost, hosts.replicaHosts);
      System.out.printf(
          "Wrote %1$s. Create its keys with: novara format --keys --config %1$s%n", file);
    }
    return 0;
  }
}
