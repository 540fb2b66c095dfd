package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static dev.novara.replica.storage.Disk.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.replica.storage.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InspectAndExportTest {
  private static final Path FIXTURE =
      Path.of(System.getProperty("novara.home"), "replica/src/test/resources/fixtures/replica-v1");

  @TempDir private Path directory;

  @BeforeEach
  void copyFixture() throws IOException {
    for (String name : new FileSystemDisk(FIXTURE).listFiles()) {
      Files.copy(FIXTURE.resolve(name), directory.resolve(name));
    }
  }

  @Test
  void readsIntactDirectory() {
    assertThat(runNovara("inspect", directory).assertSuccess())
        .contains(
            "3 of cluster 1122334455667788",
            "blocks 1 to 16, last step 842",
            "7 from block 9, step 422",
            "after step 773",
            "intact");
    assertThat(runNovara("export", directory, "--from", 425, "--to", 427).assertSuccess())
        .isEqualTo(
            """
        step,epoch,firm,type,client_order_id,side,price,quantity,target_order_id,self_trade_prevention
        425,7,5,reduce,43,,,512,141,
        426,7,6,replace,43,,1,1024,142,true
        427,7,7,mass_cancel,43,,,,,true
        """);
  }

  @Test
  void reportsAndSkipsDamageWithoutWriting() throws IOException {
    Path segment = directory.resolve("0000000000000000001.segment");
    byte[] content = Files.readAllBytes(segment);
    content[2 * PAGE_BYTES + 300] ^= 1;
    Files.write(segment, content);
    Files.delete(directory.resolve("metadata"));
    List<String> names = new FileSystemDisk(directory).listFiles();

    CommandResult inspection = runNovara("inspect", "--json", directory);
    CommandResult export = runNovara("export", directory);

    assertThat(inspection.exitCode()).isEqualTo(1);
    assertThat(inspection.output())
        .contains("\"metadata\":null", "block 4 in ", "\"step_count\":831");
    assertThat(export.exitCode()).isEqualTo(1);
    assertThat(export.errorOutput()).hasLineCount(1).contains("block 4 in ");
    assertThat(export.output())
        .hasLineCount(832)
        .contains("\n1,3,", "\n13,3,")
        .doesNotContain("\n2,3,");
    assertThat(segment).hasBinaryContent(content);
    assertThat(directory.toFile().list()).containsExactlyInAnyOrderElementsOf(names);
  }

  @Test
  void refusesDirectoryWithoutReplicaState() throws IOException {
    runNovara("inspect", Files.createDirectory(directory.resolve("other")))
        .assertUserError("holds no replica metadata");
  }
}
