package dev.novara.platform.thread;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostCpusTest {
  @TempDir private Path root;

  @Test
  void addsIsolatedCpusOnlyToADefaultAffinity() throws IOException {
    writeFile("sys/devices/system/cpu/isolated", "2-4");
    var host = new HostCpus(root);

    assertThat(host.addIsolatedCpus(List.of(0, 1, 5))).containsExactly(0, 1, 2, 3, 4, 5);
    assertThat(host.addIsolatedCpus(List.of(0, 2))).containsExactly(0, 2);
  }

  @Test
  void omitsIsolatedCpusThatTheKernelRefusesAndKeepsTheCallersAffinity() throws IOException {
    writeFile("sys/devices/system/cpu/isolated", "1023");
    List<Integer> allowedCpus = CpuAffinity.getAllowedCpus();

    assertThat(new HostCpus(root).findPinnableCpus()).isEqualTo(allowedCpus);
    assertThat(CpuAffinity.getAllowedCpus()).isEqualTo(allowedCpus);
  }

  @Test
  void readsTheLowestQuotaOfAVersion2CgroupAndItsAncestors() throws IOException {
    var host = new HostCpus(root);
    writeFile("proc/self/cgroup", "0::/a/b");
    writeFile("sys/fs/cgroup/a/b/cpu.max", "max 100000");
    assertThat(host.readQuotaCpuCount()).isEmpty();

    writeFile("sys/fs/cgroup/cpu.max", "800000 100000");
    writeFile("sys/fs/cgroup/a/cpu.max", "150000 100000");
    assertThat(host.readQuotaCpuCount()).hasValue(1);
    assertThat(host.findSpinnableCpus()).hasSize(1);
  }

  @Test
  void readsTheQuotaOfAVersion1Cgroup() throws IOException {
    writeFile("proc/self/cgroup", "4:cpuset:/a\n3:cpu,cpuacct:/a");
    writeFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
    writeFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");
    writeFile("sys/fs/cgroup/cpu,cpuacct/a/cpu.cfs_quota_us", "300000");
    writeFile("sys/fs/cgroup/cpu,cpuacct/a/cpu.cfs_period_us", "100000");

    assertThat(new HostCpus(root).readQuotaCpuCount()).hasValue(3);
  }

  private void writeFile(String name, String content) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    Files.writeString(root.resolve(name), content + "\n");
  }
}
