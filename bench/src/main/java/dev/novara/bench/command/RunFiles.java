package dev.novara.bench.command;

import dev.novara.bench.load.RecordingRing;
import dev.novara.bench.load.RunPlan;
import dev.novara.cluster.launch.ProcessSupervisor;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Owns a run's directory and its child processes. Filling gigabytes of recordings takes seconds, so
 * it goes on in the background while the cluster starts.
 */
final class RunFiles implements AutoCloseable {
  private static final int WITNESS_RECORDING_WORDS = 1 << 18;

  private final RunDirectory directory;
  private final ProcessSupervisor supervisor;
  private final CompletableFuture<Void> creation;

  RunFiles(RunPlan plan, CpuPlan cpus, ResourcePlan resources) throws IOException {
    directory =
        new RunDirectory(
            Files.createTempDirectory(ResourcePlan.SHARED_MEMORY_DIRECTORY, "novara-bench-"));
    supervisor = new ProcessSupervisor(List.of(directory.path()));
    directory.writePlan(plan);
    for (int index = 0; index < cpus.witnessCpus().size(); index++) {
      RecordingRing.create(directory.getWitnessRecording(index), WITNESS_RECORDING_WORDS);
    }
    long[] wordCounts = resources.computeRecordingWords(plan);
    creation =
        CompletableFuture.allOf(
            IntStream.range(0, wordCounts.length)
                .mapToObj(
                    lane ->
                        CompletableFuture.runAsync(
                            () ->
                                RecordingRing.create(
                                    directory.getLaneRecording(lane), wordCounts[lane])))
                .toArray(CompletableFuture<?>[]::new));
  }

  RunDirectory waitForFiles() {
    creation.join();
    return directory;
  }

  ProcessSupervisor getSupervisor() {
    return supervisor;
  }

  @Override
  public void close() {
    creation.handle((_, _) -> 0).join();
    supervisor.close();
  }
}
