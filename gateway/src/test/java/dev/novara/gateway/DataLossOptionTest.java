package dev.novara.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DataLossOptionTest {
  @Test
  void aUsedOptionIsIgnoredUntilAStartLacksIt(@TempDir Path directory) throws IOException {
    assertThat(new DataLossOption(directory, true).isValid()).isTrue();
    var option = new DataLossOption(directory, true);
    assertThat(option.isValid()).isTrue();
    option.markUsed();
    assertThat(new DataLossOption(directory, true).isValid()).isFalse();
    assertThat(new DataLossOption(directory, true).isValid()).isFalse();
    new DataLossOption(directory, false).markUsed();
    assertThat(new DataLossOption(directory, true).isValid()).isTrue();
  }
}
