package dev.novara.cli.doctor;

import dev.novara.platform.thread.CpuList;
import dev.novara.platform.thread.HostCpus;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;

/** Compares the kernel's settings with those that a production sequencer host needs. */
public final class HostSettings {
  private static final String UNAVAILABLE = "unavailable";
  private static final String CPU_DIRECTORY = "sys/devices/system/cpu/";

  /** {@code remedy} is what an administrator changes if {@code isOk} is false. */
  public record Check(String name, boolean isOk, String actual, String remedy) {}

  private final Path root;

  /** Reads the settings from {@code proc} and {@code sys} below {@code root}. */
  public HostSettings(Path root) {
    this.root = root;
  }

  /** {@code pinnedCpus} must be free of other work. The list is not empty. */
  public List<Check> checkAll(List<Integer> pinnedCpus) {
    String cpus = CpuList.format(pinnedCpus);
    String hugePages = readSetting("sys/kernel/mm/transparent_hugepage/enabled");
    boolean isVirtual = readSetting("proc/cpuinfo").contains(" hypervisor");
    String smt = readSetting(CPU_DIRECTORY + "smt/active");
    return List.of(
        new Check(
            "bare metal",
            !isVirtual,
            isVirtual ? "virtual machine" : "no hypervisor",
            "use a physical host: a hypervisor stops all CPUs at once"),
        checkCpuList(
            "isolated CPUs",
            "isolated",
            pinnedCpus,
            "boot with isolcpus=domain,managed_irq," + cpus),
        checkCpuList(
            "tickless CPUs",
            "nohz_full",
            pinnedCpus,
            "boot with nohz_full=" + cpus + " rcu_nocbs=" + cpus),
        checkInterrupts(pinnedCpus),
        new Check(
            "huge pages",
            hugePages.contains("[always]") || hugePages.contains("[madvise]"),
            hugePages,
            "boot with transparent_hugepage=madvise"),
        new Check(
            "SMT off",
            !smt.equals("1"),
            smt.equals("1") ? "on" : "off",
            "boot with nosmt, or leave the siblings of pinned CPUs idle"),
        checkValue(
            "clock source",
            "sys/devices/system/clocksource/clocksource0/current_clocksource",
            List.of("tsc", "arch_sys_counter"),
            "boot with clocksource=tsc"),
        checkValue(
            "CPU governor",
            CPU_DIRECTORY + "cpu" + pinnedCpus.getFirst() + "/cpufreq/scaling_governor",
            List.of("performance", UNAVAILABLE),
            "run cpupower frequency-set -g performance"),
        checkValue(
            "NUMA balancing off",
            "proc/sys/kernel/numa_balancing",
            List.of("0", UNAVAILABLE),
            "run sysctl kernel.numa_balancing=0"),
        checkSwap(),
        checkQuota());
  }

  /** Replicas need the privilege for their voter and flush threads. */
  static Check checkRealTime(boolean isPermitted) {
    return new Check(
        "real-time priority",
        isPermitted,
        isPermitted ? "permitted" : "not permitted",
        "on a replica's host, set LimitRTPRIO=2 in its systemd unit, or rtprio 2 in limits.conf");
  }

  private Check checkCpuList(
      String name, String fileName, List<Integer> pinnedCpus, String remedy) {
    List<Integer> cpus = new HostCpus(root).readCpuList(fileName);
    return new Check(
        name, cpus.containsAll(pinnedCpus), cpus.isEmpty() ? "none" : CpuList.format(cpus), remedy);
  }

  /** A process that exceeds its quota is stopped for the rest of a period, usually of 100 ms. */
  private Check checkQuota() {
    OptionalInt cpuCount = new HostCpus(root).readQuotaCpuCount();
    return new Check(
        "no CPU quota",
        cpuCount.isEmpty(),
        cpuCount.isEmpty() ? "none" : cpuCount.getAsInt() + " CPUs",
        "remove the cgroup's CPU limit (CPUQuota=, --cpus), and use a cpuset instead");
  }

  private Check checkInterrupts(List<Integer> pinnedCpus) {
    String mask = readSetting("proc/irq/default_smp_affinity");
    boolean isOk =
        !mask.equals(UNAVAILABLE)
            && pinnedCpus.stream().noneMatch(new BigInteger(mask.replace(",", ""), 16)::testBit);
    return new Check(
        "IRQ affinity",
        isOk,
        "mask " + mask,
        "boot with irqaffinity= and the CPUs outside "
            + CpuList.format(pinnedCpus)
            + ", and disable irqbalance");
  }

  private Check checkSwap() {
    boolean isOn = readSetting("proc/swaps").lines().count() > 1;
    return new Check("swap off", !isOn, isOn ? "on" : "off", "run swapoff -a");
  }

  private Check checkValue(String name, String path, List<String> expectedValues, String remedy) {
    String value = readSetting(path);
    return new Check(name, expectedValues.contains(value), value, remedy);
  }

  private String readSetting(String path) {
    try {
      return Files.readString(root.resolve(path)).strip();
    } catch (IOException _) {
      return UNAVAILABLE;
    }
  }
}
