package dev.novara.platform.thread;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Reads the kernel's isolated CPUs and this process's CPU quota, below {@code root}. */
public record HostCpus(Path root) {
  public static final HostCpus LOCAL = new HostCpus(Path.of("/"));

  /** Returns the CPUs to which a thread of this process can be pinned, in ascending order. */
  public List<Integer> findPinnableCpus() {
    List<Integer> cpus = addIsolatedCpus(CpuAffinity.getAllowedCpus());
    // The kernel removes the CPUs outside this process's cpuset from a thread's new affinity.
    return CompletableFuture.supplyAsync(
            () -> {
              CpuAffinity.restrictCurrentThread(cpus);
              return CpuAffinity.getAllowedCpus();
            },
            task -> Thread.ofPlatform().start(task))
        .join();
  }

  /** Returns as many of {@link #findPinnableCpus} as can spin without exceeding the quota. */
  public List<Integer> findSpinnableCpus() {
    return findPinnableCpus().stream()
        .limit(Math.max(1, readQuotaCpuCount().orElse(Integer.MAX_VALUE)))
        .toList();
  }

  /**
   * A default affinity lacks the isolated CPUs. One that has any of them was chosen by the
   * operator, as with {@code taskset}, and stays as it is.
   */
  List<Integer> addIsolatedCpus(List<Integer> allowedCpus) {
    List<Integer> isolatedCpus = readCpuList("isolated");
    return Collections.disjoint(allowedCpus, isolatedCpus)
        ? Stream.concat(allowedCpus.stream(), isolatedCpus.stream()).sorted().toList()
        : allowedCpus;
  }

  /** Reads a list of {@code sys/devices/system/cpu}. An empty one is a blank line or "(null)". */
  public List<Integer> readCpuList(String fileName) {
    String text = readText(root.resolve("sys/devices/system/cpu").resolve(fileName));
    return !text.isEmpty() && Character.isDigit(text.charAt(0)) ? CpuList.parse(text) : List.of();
  }

  /** Returns the whole CPUs that the lowest quota of this process's cgroups permits, if any. */
  public OptionalInt readQuotaCpuCount() {
    return readText(root.resolve("proc/self/cgroup"))
        .lines()
        .map(line -> line.split(":", 3))
        .filter(fields -> fields.length == 3 && fields[1].matches("|(.*,)?cpu(,.*)?"))
        .flatMap(fields -> listCgroupDirectories(fields[1], fields[2]))
        .map(HostCpus::readQuota)
        .filter(quota -> quota.matches("\\d+ \\d+"))
        .map(quota -> quota.split(" ", 2))
        .mapToInt(fields -> (int) (Long.parseLong(fields[0]) / Long.parseLong(fields[1])))
        .min();
  }

  /** {@code controllers} is empty in version 2. A quota of an ancestor applies too. */
  private Stream<Path> listCgroupDirectories(String controllers, String cgroup) {
    Path mount = root.resolve("sys/fs/cgroup").resolve(controllers);
    return Stream.iterate(Path.of(mount + cgroup), path -> path.startsWith(mount), Path::getParent);
  }

  /** Returns the quota and its period in microseconds. No limit is "max", or in version 1 -1. */
  private static String readQuota(Path directory) {
    return Files.exists(directory.resolve("cpu.max"))
        ? readText(directory.resolve("cpu.max"))
        : readText(directory.resolve("cpu.cfs_quota_us"))
            + " "
            + readText(directory.resolve("cpu.cfs_period_us"));
  }

  /** A kernel without the feature has no such file. */
  private static String readText(Path path) {
    try {
      return Files.readString(path).strip();
    } catch (IOException _) {
      return "";
    }
  }
}
