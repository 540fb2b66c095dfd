package dev.novara.bench.command;

import dev.novara.bench.load.RecordingRing;
import dev.novara.bench.load.Witness;
import dev.novara.cluster.command.ExtensionCommand;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.protocol.runtime.IdleMode;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A witness process of {@code bench}. It runs until it is killed. */
@Command(name = "bench-witness", hidden = true)
public final class WitnessCommand implements ExtensionCommand {
  @Option(names = "--recording", required = true)
  private Path recording = Path.of("");

  @Option(names = "--cpu", required = true)
  private int cpu;

  @Override
  public Integer call() throws InterruptedException {
    new AgentThreads()
        .start(
            new Witness(RecordingRing.openForWriting(recording)),
            IdleMode.SPIN.createIdleStrategy(),
            cpu);
    Thread.currentThread().join();
    return 0;
  }
}
