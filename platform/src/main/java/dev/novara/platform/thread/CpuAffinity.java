package dev.novara.platform.thread;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.Libc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Reads and sets the CPU affinity of threads, on Linux. */
public final class CpuAffinity {
  /** In place of a CPU index: the thread keeps the affinity that it inherited. */
  public static final int UNPINNED = ClusterConfig.UNPINNED;

  /** The size of glibc's {@code cpu_set_t}, in bits. */
  public static final int MAX_CPUS = 1024;

  private static final int CURRENT_THREAD = 0;
  private static final MethodHandle SET_AFFINITY = findFunction("sched_setaffinity");
  private static final MethodHandle GET_AFFINITY = findFunction("sched_getaffinity");

  private CpuAffinity() {}

  /** Returns the CPUs on which the calling thread may run, in ascending order. */
  public static List<Integer> getAllowedCpus() {
    MemorySegment mask = allocateMask(List.of());
    if (!invokeFunction(GET_AFFINITY, CURRENT_THREAD, mask)) {
      throw new IllegalStateException("sched_getaffinity failed");
    }
    return BitSet.valueOf(mask.toArray(JAVA_LONG)).stream().boxed().toList();
  }

  /** Pins the calling thread to {@code cpu}, unless it is {@link #UNPINNED}. */
  public static void pinCurrentThread(int cpu) {
    if (cpu != UNPINNED) {
      restrictCurrentThread(List.of(cpu));
    }
  }

  /** Restricts the calling thread, and the threads and processes that it starts later. */
  public static void restrictCurrentThread(List<Integer> cpus) {
    if (!trySetMask(CURRENT_THREAD, allocateMask(cpus))) {
      throw new NovaraException(
          "cannot run on CPUs " + cpus + ": they are offline or outside this process's cpuset");
    }
  }

  /**
   * Restricts every thread of this process, the JVM's compiler and collector threads included. Call
   * it before any thread is pinned. An empty {@code cpus} changes nothing.
   */
  public static void restrictProcess(List<Integer> cpus) {
    if (cpus.isEmpty()) {
      return;
    }
    restrictCurrentThread(cpus);
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path task : tasks) {
        // The mask is valid, so the call fails only for a thread that has exited.
        boolean unused =
            trySetMask(Integer.parseInt(task.getFileName().toString()), allocateMask(cpus));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the kernel's id of the calling thread. */
  static int getCurrentThreadId() {
    try {
      return Integer.parseInt(
          Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns a mask for {@link #trySetMask}. */
  static MemorySegment allocateMask(List<Integer> cpus) {
    var bits = new BitSet();
    cpus.forEach(bits::set);
    return Arena.ofAuto()
        .allocateFrom(JAVA_LONG, Arrays.copyOf(bits.toLongArray(), MAX_CPUS / Long.SIZE));
  }

  /** Returns once the thread runs on a CPU of {@code mask}, or false. It allocates nothing. */
  static boolean trySetMask(int threadId, MemorySegment mask) {
    return invokeFunction(SET_AFFINITY, threadId, mask);
  }

  /** Like {@link #trySetMask} for one CPU. It overwrites {@code mask}. */
  static boolean tryPinThread(int threadId, int cpu, MemorySegment mask) {
    mask.fill((byte) 0).setAtIndex(JAVA_LONG, cpu / Long.SIZE, 1L << cpu);
    return trySetMask(threadId, mask);
  }

  private static boolean invokeFunction(MethodHandle function, int threadId, MemorySegment mask) {
    try {
      return (int) function.invokeExact(threadId, mask.byteSize(), mask) == 0;
    } catch (Throwable throwable) {
      throw new IllegalStateException(throwable);
    }
  }

  private static MethodHandle findFunction(String name) {
    return Libc.findFunction(name, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
  }
}
