package dev.novara.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ImportAgentTest {
  /** The rename to a missing parent fails, as that of a mount point does. */
  @ParameterizedTest
  @CsvSource({"renamed,renamed", "missing/renamed,store"})
  void aStoreIsImportedOnceEvenIfItCannotBeRenamed(
      String newName, String expectedName, @TempDir Path directory) throws IOException {
    Path store = Files.createDirectory(directory.resolve("store"));
    assertThat(ImportAgent.needsImport(store)).isTrue();
    assertThat(ImportAgent.markImported(store, directory.resolve(newName)))
        .isDirectory()
        .hasFileName(expectedName);
    assertThat(ImportAgent.needsImport(store)).isFalse();
  }
}
