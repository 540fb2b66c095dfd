package dev.novara.client.trading;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.ResumePoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CheckpointTest {
  @TempDir Path directory;

  @Test
  void readsWhatItWroteAndAFileWithoutAHistory() throws IOException {
    Path file = directory.resolve("checkpoint");
    assertThat(Checkpoint.read(file, 1).point().getStep()).isOne();
    var point = new ResumePoint(1L << 40, -5, new byte[16]);
    new Checkpoint(1, point, Map.of(1, Long.MIN_VALUE, 3, 20L)).write(file);
    assertThat(Checkpoint.read(file, 1).point().encode()).isEqualTo(point.encode());
    assertThat(Checkpoint.read(file, 1).positions()).isEqualTo(Map.of(1, Long.MIN_VALUE, 3, 20L));

    Files.writeString(file, "lane = 1\nstep = 7\nposition.3 = -2 \n");
    assertThat(Checkpoint.read(file, 1).point().getStep()).isEqualTo(7);
    assertThat(Checkpoint.read(file, 1).positions()).isEqualTo(Map.of(3, -2L));
  }

  @Test
  void startsAtTheFirstOrderAndAddsOnlyFirmsWithoutEarlierOrders() {
    Path file = directory.resolve("checkpoint");
    Checkpoint.read(file, 1).includeFirms(new int[] {3, 5}, firm -> 100L * firm).write(file);
    Checkpoint stored = Checkpoint.read(file, 1);
    assertThat(stored.point().getStep()).isEqualTo(300);
    assertThat(stored.includeFirms(new int[] {5, 7}, _ -> 300).firms()).containsExactly(3, 5, 7);
    assertThatThrownBy(() -> stored.includeFirms(new int[] {5, 7}, _ -> 299))
        .hasMessageContainingAll("firm 7", "step 300");
  }

  @Test
  void refusesAFileThatItCannotReadInFull() throws IOException {
    Path file = directory.resolve("checkpoint");
    for (Map.Entry<String, String> entry :
        Map.of(
                "", "the key lane is missing",
                "lane=2\nstep=7", "does not belong to lane 1",
                "lane=1\nstep=0", "must be 1 or more",
                "lane=1\nstep=7\npostion.1=5", "unknown key postion.1",
                "lane=1\nstep=7\nposition.1=1.000", "1.000",
                "lane=1\nstep=7\nposition.1=5\nposition.01=6", "firm 1 has two positions",
                "lane=1\nstep=7\nhistory=AAAA", "not a resume point")
            .entrySet()) {
      Files.writeString(file, entry.getKey());
      assertThatThrownBy(() -> Checkpoint.read(file, 1))
          .hasMessageContainingAll(file.toString(), entry.getValue());
    }
  }

  @Test
  void reportsAFailedBackgroundWriteOnce() {
    var writer = new CheckpointWriter(directory.resolve("missing/checkpoint"));
    writer.startWrite(new Checkpoint(0, ResumePoint.ofStep(1), Map.of()));
    assertThatThrownBy(writer::finishWrite).hasMessageContaining("cannot write the checkpoint");
    writer.finishWrite();
  }
}
