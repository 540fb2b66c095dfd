package dev.novara.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.status.ClusterStatus.Health;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RepeatedStatusReaderTest {
  @Test
  void laterReadsAllocateNoNetworkBuffers(@TempDir Path directory) {
    ClusterConfig config =
        new LocalClusterOptions(new VenueSettings(1, 1, 1000), CpuLayout.createSleeping())
            .createConfig(directory.resolve("data"), directory.resolve("memory"));
    ClusterFormatter.createKeys(config);
    try (var reader = new RepeatedStatusReader()) {
      assertThat(reader.readStatus(config).health()).isEqualTo(Health.UNAVAILABLE);
      long initialBytes = readDirectBytes();

      for (int count = 0; count < 3; count++) {
        reader.readStatus(config);
      }

      assertThat(readDirectBytes() - initialBytes).isLessThan(1 << 20);
    }
  }

  private static long readDirectBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getTotalCapacity)
        .sum();
  }
}
