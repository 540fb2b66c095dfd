package dev.novara.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.cli.doctor.StallProbe.Interval;
import dev.novara.platform.thread.CpuAffinity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DoctorTest {
  @TempDir private Path root;

  @Test
  void aFreezeIsTheOverlapOfStalls() {
    var first =
        List.of(
            new Interval(0, 10),
            new Interval(20, 30),
            new Interval(40, 100),
            new Interval(110, 120));
    var second =
        List.of(
            new Interval(5, 25), new Interval(30, 40), new Interval(50, 60), new Interval(70, 80));
    var expected =
        List.of(
            new Interval(5, 10), new Interval(20, 25), new Interval(50, 60), new Interval(70, 80));

    assertThat(StallProbe.intersect(first, second)).isEqualTo(expected);
    assertThat(StallProbe.intersect(second, first)).isEqualTo(expected);
  }

  @Test
  void theBoundCoversTheLongestFreeze() {
    var freezes =
        StallProbe.summarize(
            List.of(new Interval(0, 3_000), new Interval(10_000, 60_500)), Duration.ofMillis(500));

    assertThat(freezes).isEqualTo(new StallProbe.Summary(2, 0.000101, 50_500));
    assertThat(HostReport.computeBoundMicros(freezes)).isEqualTo(56);
    assertThat(
            HostReport.computeBoundMicros(StallProbe.summarize(List.of(), Duration.ofSeconds(1))))
        .isEqualTo(5);
  }

  @Test
  void namesTheSettingsThatAHostLacks() throws IOException {
    writeSetting("sys/devices/system/cpu/isolated", "2-7,33");
    writeSetting("sys/devices/system/cpu/nohz_full", "2-7,33");
    writeSetting("proc/irq/default_smp_affinity", "00000001,00000003");
    writeSetting("sys/kernel/mm/transparent_hugepage/enabled", "always [madvise] never");
    writeSetting("sys/devices/system/clocksource/clocksource0/current_clocksource", "tsc");
    assertThat(listFailedChecks(List.of(2, 33))).isEmpty();
    assertThat(listFailedChecks(List.of(2, 32)))
        .containsExactly("isolated CPUs", "tickless CPUs", "IRQ affinity");

    writeSetting("sys/devices/system/cpu/nohz_full", "(null)");
    writeSetting("sys/kernel/mm/transparent_hugepage/enabled", "always madvise [never]");
    writeSetting("proc/cpuinfo", "flags : fpu hypervisor");
    assertThat(listFailedChecks(List.of(2, 33)))
        .containsExactly("bare metal", "tickless CPUs", "huge pages");
  }

  private List<String> listFailedChecks(List<Integer> pinnedCpus) {
    return new HostSettings(root)
        .checkAll(pinnedCpus).stream()
            .filter(check -> !check.isOk())
            .map(HostSettings.Check::name)
            .toList();
  }

  private void writeSetting(String name, String value) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    Files.writeString(root.resolve(name), value + "\n");
  }

  @Test
  @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void latencyProbeRefusesAnOfflineCpu() {
    int allowedCpu = CpuAffinity.getAllowedCpus().getFirst();
    assertThatThrownBy(
            () -> CoreLatencyProbe.measure(allowedCpu, List.of(CpuAffinity.MAX_CPUS - 1)))
        .hasMessageStartingWith("cannot run on CPUs [1023]");
  }
}
