package dev.novara.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TestMessageIndicatorTest {
  @Test
  void aLogonForTestMessagesIsRefused(@TempDir Path directory) throws Exception {
    try (var subject = new InProcessFirm(directory, InProcessFirm.INSTRUMENT)) {
      subject.logOn("34=1 464=Y", "35=5");
      assertThat(subject.connection.isDisconnected()).isTrue();
      subject.logOn("34=1 464=N", "35=A");
    }
  }
}
