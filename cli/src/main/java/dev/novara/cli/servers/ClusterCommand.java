package dev.novara.cli.servers;

import dev.novara.cluster.command.ShutdownSignal;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.launch.ChildProcess;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "cluster",
    description = {
      "Runs every process of a cluster on this host, until Ctrl-C.",
      "Without --config, the cluster is temporary, and all its files are deleted when it stops."
    })
public final class ClusterCommand implements Callable<Integer> {
  @Option(
      names = {"-c", "--config"},
      paramLabel = "FILE",
      description =
          "The cluster file. It is written if it does not exist, and a new cluster is formatted. Keys, replica directories and logs are kept.")
  private @Nullable Path configFile;

  @Mixin private StarterCluster starter = new StarterCluster();

  @Spec private CommandSpec spec = CommandSpec.create();

  private volatile boolean isStopping;
  private volatile boolean hasFailed;

  @Override
  public Integer call() throws InterruptedException {
    Supplier<LocalCluster> launcher =
        configFile == null
            ? () -> LocalCluster.launchProcesses(starter.createOptions())
            : preparePersistentCluster(configFile);
    var launched = new CompletableFuture<LocalCluster>();
    // The sequencers can answer requests before the whole cluster is ready.
    ShutdownSignal.startUntilSignal(
        () -> {
          LocalCluster cluster = launcher.get();
          cluster.getSupervisor().removeShutdownHook();
          launched.complete(cluster);
          return () -> stopCluster(cluster);
        },
        () -> announceWhenReady(launched.join()),
        true);
    ShutdownSignal.waitForExit();
    return 0;
  }

  private void stopCluster(LocalCluster cluster) {
    isStopping = true;
    cluster.stopInOrder();
    cluster.close();
    if (!hasFailed) {
      System.err.println("The cluster has stopped.");
    }
  }

  private void announceWhenReady(LocalCluster cluster) {
    try {
      cluster.waitUntilReady();
    } catch (NovaraException exception) {
      if (isStopping) {
        return;
      }
      hasFailed = true;
      throw exception;
    }
    for (Member member : cluster.getMembers()) {
      ChildProcess child = cluster.getProcess(member);
      var unused = child.getProcess().onExit().thenRun(() -> reportExit(child));
    }
    System.err.printf(
        "The cluster is ready. Its logs are in %s. Ctrl-C stops it. In another shell:%n",
        cluster.getDirectory());
    System.out.println(
        "export NOVARA_CONFIG='" + cluster.getConfigFile().toString().replace("'", "'\\''") + "'");
  }

  /** Returns the action that starts its processes. */
  private Supplier<LocalCluster> preparePersistentCluster(Path file) {
    if (Files.notExists(file)) {
      starter.writeFile(file);
      System.err.println("Wrote " + file + ".");
    } else if (spec.commandLine().getParseResult().matchedOptions().size() > 1) {
      System.err.println(file + " exists, so the options of a new cluster are ignored.");
    }
    ClusterConfig config = ClusterFile.read(file);
    for (Member member : Members.listCurrent(config)) {
      String host = Members.getHost(config, member);
      if (!Members.isLocalHost(host)) {
        throw new NovaraException(
            "%s is on %s, which is not this host; start each process on its own host"
                .formatted(member.getName(), host));
      }
    }
    if (ClusterFormatter.isNewCluster(config)) {
      ClusterFormatter.formatCluster(config);
      System.err.println("Formatted a new cluster.");
    }
    return () -> LocalCluster.launchProcesses(file, config.keyDirectory().resolveSibling("logs"));
  }

  /** The process is not restarted, so that an operator can try the runbooks. */
  private void reportExit(ChildProcess child) {
    if (!isStopping) {
      System.err.println(child.describeExit());
    }
  }
}
