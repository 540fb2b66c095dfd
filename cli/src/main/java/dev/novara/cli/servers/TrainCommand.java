package dev.novara.cli.servers;

import dev.novara.cluster.command.SequencerCommand;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.ClusterFileWriter;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.agrona.IoUtil;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The training run of the JVM's ahead-of-time cache, which {@code bin/novara} creates. */
@Command(
    name = "train-sequencer",
    hidden = true,
    description = "Starts and stops a sequencer of a temporary cluster.")
public final class TrainCommand implements Callable<Integer> {
  @Override
  public Integer call() throws Exception {
    Path directory = Files.createTempDirectory(LocalCluster.SHARED_MEMORY_DIRECTORY, "novara-");
    try {
      Path file = directory.resolve("cluster.toml");
      var options = new LocalClusterOptions(new VenueSettings(1, 1, 1), CpuLayout.createSleeping());
      ClusterFileWriter.write(file, options.createConfig(directory, directory));
      ClusterConfig config = ClusterFile.read(file);
      ClusterFormatter.createKeys(config);
      var command = CommandLine.populateCommand(new SequencerCommand(), "--index", "0");
      command.startProcess(config, 0).close();
      System.getLogger(TrainCommand.class.getName())
          .log(Level.INFO, "the training run is complete");
      return 0;
    } finally {
      IoUtil.delete(directory.toFile(), false);
    }
  }
}
