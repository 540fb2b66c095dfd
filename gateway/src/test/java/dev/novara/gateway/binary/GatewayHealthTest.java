package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.platform.process.Counters;
import dev.novara.protocol.ingress.GatewayFault;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GatewayHealthTest {
  private long nowMillis;

  @Test
  void reportsItsStartItsCountersAndTheExpiryOfItsCertificate(@TempDir Path directory) {
    Path file = directory.resolve("gateway0");
    Counters counters = Counters.create(file);
    var health = new GatewayHealth(counters, Instant.ofEpochSecond(7), () -> nowMillis);
    assertThat(health.readFaultBits()).isEqualTo(GatewayFault.BEHIND.getBit());
    counters.markReady();
    assertThat(health.readFaultBits()).isZero();

    counters.getCounter(GatewayFault.BLOCKED.getCounterName()).increment();
    nowMillis = 7_001;

    assertThat(health.readFaultBits())
        .isEqualTo(GatewayFault.BLOCKED.getBit() | GatewayFault.CERTIFICATE_EXPIRED.getBit());
    assertThat(Counters.read(file).values())
        .containsEntry("certificate_expired", 1L)
        .containsEntry("certificate_expiry_timestamp_seconds", 7L);
  }
}
