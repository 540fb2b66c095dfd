package dev.novara.cli.doctor;

import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.NovaraException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Runs a measurement on a new thread that is pinned to one CPU. */
final class PinnedTask {
  private PinnedTask() {}

  static <T> CompletableFuture<T> start(int cpu, Supplier<T> measurement) {
    return CompletableFuture.supplyAsync(
        () -> {
          CpuAffinity.pinCurrentThread(cpu);
          return measurement.get();
        },
        task -> Thread.ofPlatform().daemon().name("probe-" + cpu).start(task));
  }

  static <T> T join(CompletableFuture<T> task) {
    try {
      return task.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof NovaraException cause ? cause : exception;
    }
  }
}
