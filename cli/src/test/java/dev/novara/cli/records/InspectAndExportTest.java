package dev.novara.cli.records;

import static dev.novara.cli.CommandResult.runNovara;
import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.CommandResult;
import dev.novara.cli.StoredCluster;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.replica.storage.disk.FileSystemDisk;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

public class InspectAndExportTest {
  public static final String TRADES =
      """
      step,time,price,quantity,taker_side,taker_firm,taker_order_id,maker_firm,maker_order_id,trade_id,taker_account,taker_cl_ord_id,maker_account,maker_cl_ord_id
      4,,101,4,buy,3,1,0,1,4-1-0,,,,
      9,,100,3,sell,2,2,1,3,9-1-0,,,,
      10,,101,4,buy,3,3,0,1,10-1-0,,,,
      10,,102,2,buy,3,3,2,1,10-2-0,,,,
      15,,102,2,sell,3,4,2,3,15-1-0,,,,
      15,,100,2,sell,3,4,1,3,15-2-0,,,,
      20,,110,1,buy,1,5,0,9007199254740993,20-1-0,,,,
      """;

  @TempDir private Path clusterDirectory;
  private Path directory;

  @BeforeEach
  void unpackFixture() throws IOException {
    StoredCluster.VERSION_1.unpackFiles(clusterDirectory);
    directory = clusterDirectory.resolve("data/replica0");
  }

  @Test
  void tradesFromFilesRefusesAKeyThatWouldHideOtherFirms() {
    runNovara("trades", "--directory", "data", "--key-of-firm", 0).assertUserError("every firm");
    runNovara("trades", "--directory", "data", "--lane", 0).assertUserError("every firm");
  }

  @Test
  void inspectRefusesAnArchiveThatItCannotAccess() throws IOException {
    Files.createSymbolicLink(directory.resolve("archive"), clusterDirectory.resolve("unmounted"));
    runNovara("inspect", directory).assertUserError("cannot access", "archive");
  }

  @Test
  void readsIntactDirectory() {
    assertThat(runNovara("inspect", directory).assertSuccess())
        .contains(
            "0 of cluster 7dc2470490c51df8", "last step 20", "step 13", "after step 20", "intact");
    assertThat(runNovara("export", directory, "--from", 8, "--to", 12).assertSuccess())
        .isEqualTo(
            """
        step,epoch,firm,type,client_order_id,side,price,quantity,target_order_id,self_trade_prevention,post_only,keep_quantity,time,result,removed,traded,resting,day
        8,1,1,replace,3,,100,9,1,,,,,resting,8,0,9,
        9,2,2,ioc,2,sell,100,3,,,,,,filled,0,3,0,
        10,2,3,market,3,buy,,6,,,,,,filled,0,6,0,
        11,2,3,limit,1,buy,50,1,,,,,,duplicate_id,0,0,0,
        12,2,2,limit,3,buy,102,2,,true,,,,resting,0,0,2,
        """);
    assertThat(runNovara("trades", "--directory", directory).assertSuccess()).isEqualTo(TRADES);
    assertThat(
            runNovara("trades", "--directory", directory, "--from", 11, "--firm", 1)
                .assertSuccess()
                .lines()
                .skip(1))
        .containsExactly(
            "15,,100,2,sell,3,4,1,3,15-2-0,,,,", "20,,110,1,buy,1,5,0,9007199254740993,20-1-0,,,,");
  }

  @Test
  void partsBetweenSnapshotsGiveTheRowsOfOnePass() {
    String expected = runNovara("export", directory).assertSuccess();
    var firstSteps = new ArrayList<Long>();
    var output = new ByteArrayOutputStream();
    PrintStream originalOutput = System.out;
    System.setOut(new PrintStream(output));
    try {
      new StoredRangePrinter(1)
          .printRange(
              ReplicaDirectoryParameter.openLogWithArchive(directory),
              1,
              20,
              (firstStep, lastStep) -> {
                firstSteps.add(firstStep);
                return new ExportPrinter(firstStep, lastStep);
              },
              Assertions::fail);
    } finally {
      System.setOut(originalOutput);
    }

    assertThat(firstSteps).containsExactly(1L, 11L);
    assertThat(output.toString(UTF_8)).isEqualTo(expected);
  }

  @Test
  void timesHaveSixDecimalsInEachSecond() {
    var format = new StepTimeFormat();

    assertThat(LongStream.of(1_999_999, 1_000_020, 2_000_000).mapToObj(format::formatTime))
        .containsExactly(
            "1970-01-01T00:00:01.999999Z",
            "1970-01-01T00:00:01.000020Z",
            "1970-01-01T00:00:02.000000Z");
  }

  @Test
  void exportSucceedsIfAPruneMovesTheSegmentsDuringItsLastRow() {
    var output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            super.write(bytes, offset, length);
            if (toString(UTF_8).contains("\n20,")) {
              Arrays.stream(directory.toFile().listFiles((_, name) -> name.endsWith(".segment")))
                  .forEach(File::delete);
            }
          }
        };
    PrintStream standardOutput = System.out;
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      assertThat(new CommandLine(new ExportCommand()).execute(directory.toString())).isZero();
    } finally {
      System.setOut(standardOutput);
    }
    assertThat(output.toString(UTF_8)).hasLineCount(21);
  }

  @Test
  void namesTheLastStepUnlessTheRangeDoes() {
    assertThat(runNovara("trades", "--directory", directory).errorOutput())
        .contains("read through step 20");
    assertThat(runNovara("export", directory).errorOutput()).contains("read through step 20");
    assertThat(runNovara("export", directory, "--to", 20).errorOutput()).isEmpty();
  }

  @Test
  void rangeThatIsNotAllThereIsAnError() throws IOException {
    runNovara("export", directory, "--to", 21).assertUserError("step 21", "is 20");
    runNovara("trades", "--directory", directory, "--from", 22).assertUserError("step 22", "is 20");
    Files.delete(directory.resolve("0000000000000000001.segment"));
    runNovara("export", directory, "--from", 1).assertUserError("steps 1 to 20 are missing");
    runNovara("trades", "--directory", directory).assertUserError("steps 1 to 20 are missing");
  }

  @Test
  void archiveSuppliesTheIntactCopyOfASegment() throws IOException {
    String name = "0000000000000000001.segment";
    Path archive = Files.createDirectory(directory.resolve("archive"));
    byte[] damaged = Files.readAllBytes(directory.resolve(name));
    flipBitOfBlock(damaged, 4);
    Files.write(archive.resolve(name), damaged);
    Files.move(directory.resolve(name), archive.resolve(name + ".1"));

    assertThat(runNovara("trades", "--directory", directory).assertSuccess()).isEqualTo(TRADES);
  }

  @Test
  void reportsAndSkipsDamageWithoutWriting() throws IOException {
    Path segment = directory.resolve("0000000000000000001.segment");
    byte[] content = Files.readAllBytes(segment);
    flipBitOfBlock(content, 4);
    Files.write(segment, content);
    Files.delete(directory.resolve("metadata"));
    List<String> names = new FileSystemDisk(directory).listFiles();

    CommandResult inspection = runNovara("inspect", "--json", directory);
    CommandResult export = runNovara("export", directory);

    assertThat(inspection.exitCode()).isEqualTo(1);
    assertThat(inspection.output())
        .contains("\"metadata\":null", "block 4 in ", "\"step_count\":19");
    assertThat(export.exitCode()).isEqualTo(1);
    assertThat(export.errorOutput()).hasLineCount(2).contains("block 4 in ", "through step 20");
    assertThat(export.output())
        .hasLineCount(20)
        .contains(
            "\n2,1,2,limit,1,sell,102,7,,,,,,resting,0,0,7,\n4,1,3,limit,1,buy,101,4,,,,,,,,,,\n");
    runNovara("trades", "--directory", directory).assertUserError("block 4 in ");
    assertThat(segment).hasBinaryContent(content);
    assertThat(directory.toFile().list()).containsExactlyInAnyOrderElementsOf(names);
  }

  @Test
  void readingToTheEndFailsIfTheEndIsLost() throws IOException {
    Path backup = clusterDirectory.resolve("backup");
    runNovara("backup", directory, "-o", backup, "-c", clusterDirectory.resolve("cluster.toml"))
        .assertSuccess();
    String name =
        new FileSystemDisk(backup)
            .listFiles().stream().filter(file -> file.endsWith(".segment")).toList().getLast();
    byte[] content = Files.readAllBytes(backup.resolve(name));
    Files.write(backup.resolve(name), Arrays.copyOf(content, content.length - PAGE_BYTES));

    runNovara("trades", "--directory", backup).assertUserError("not intact", name);
    CommandResult export = runNovara("export", backup);
    assertThat(export.exitCode()).isEqualTo(1);
    assertThat(export.errorOutput()).contains(name);
    runNovara("trades", "--directory", backup, "--to", 4).assertSuccess();
  }

  @Test
  void copyOfAnOldArchiveNeedsTheOption() throws IOException {
    Files.delete(directory.resolve("metadata"));

    CommandResult inspection = runNovara("inspect", directory);
    assertThat(inspection.exitCode()).isEqualTo(1);
    assertThat(inspection.output()).contains("--archive");
    assertThat(runNovara("inspect", directory, "--archive").assertSuccess()).contains("intact");
  }

  @Test
  void damagedDirectoryLeavesNoBackup() throws IOException {
    Path segment = directory.resolve("0000000000000000001.segment");
    byte[] content = Files.readAllBytes(segment);
    flipBitOfBlock(content, 4);
    Files.write(segment, content);
    Path backup = clusterDirectory.resolve("backup");

    runNovara("backup", directory, "-o", backup, "-c", clusterDirectory.resolve("cluster.toml"))
        .assertUserError("is not intact", "block 4");

    assertThat(new FileSystemDisk(backup).listFiles()).isEmpty();
  }

  /** Each of the fixture's blocks is alone on its page, after the header of its group. */
  private static void flipBitOfBlock(byte[] segment, long blockIndex) {
    ByteBuffer buffer = ByteBuffer.wrap(segment).order(ByteOrder.LITTLE_ENDIAN);
    int offset = 68;
    while (buffer.getLong(offset + BlockHeader.BLOCK_INDEX_OFFSET) != blockIndex) {
      offset += PAGE_BYTES;
    }
    segment[offset + BlockHeader.BYTES] ^= 1;
  }

  @Test
  void refusesDirectoryWithoutReplicaState() throws IOException {
    runNovara("inspect", Files.createDirectory(clusterDirectory.resolve("other")))
        .assertUserError("holds no replica metadata");
  }
}
