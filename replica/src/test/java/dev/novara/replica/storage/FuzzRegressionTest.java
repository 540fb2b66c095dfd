package dev.novara.replica.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.replica.storage.RecoveryReport.Outcome;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Runs the fuzz targets on seeded mutations. bin/fuzz runs them under Jazzer. */
class FuzzRegressionTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void blockTargetSurvivesMutations() {
    int validCount = 0;
    int invalidCount = 0;
    for (byte[] input : BlockFuzzer.createSeeds()) {
      assertThat(BlockFuzzer.checkBlock(input)).isTrue();
      for (int run = 0; run < 600; run++) {
        byte[] mutated =
            run % 10 == 0
                ? Arrays.copyOf(input, 1 + random.nextInt(input.length + 8))
                : input.clone();
        mutated[random.nextInt(mutated.length)] ^= (byte) (1 << random.nextInt(8));
        if (BlockFuzzer.checkBlock(mutated)) {
          validCount++;
        } else {
          invalidCount++;
        }
      }
    }
    assertThat(Math.min(validCount, invalidCount)).isGreaterThan(500);
  }

  @Test
  void bookSnapshotTargetSurvivesMutations() throws IOException {
    int validCount = 0;
    int invalidCount = 0;
    for (byte[] input : BookSnapshotFuzzer.createSeeds()) {
      assertThat(BookSnapshotFuzzer.checkSnapshot(input)).isTrue();
      for (int run = 0; run < 300; run++) {
        byte[] mutated = input.clone();
        mutated[random.nextInt(mutated.length)] ^= (byte) (1 << random.nextInt(8));
        if (BookSnapshotFuzzer.checkSnapshot(mutated)) {
          validCount++;
        } else {
          invalidCount++;
        }
      }
    }
    assertThat(Math.min(validCount, invalidCount)).isGreaterThan(300);
  }

  @Test
  void directoryTargetSurvivesRandomEdits() {

    DirectoryFuzzer.createSeeds().forEach(DirectoryFuzzer::checkDirectory);
    var outcomes = new HashSet<Outcome>();
    for (int run = 0; run < 2000; run++) {
      byte[] input = new byte[5 * random.nextInt(1, 5)];
      random.nextBytes(input);
      outcomes.add(DirectoryFuzzer.checkDirectory(input));
    }
    assertThat(outcomes).contains(Outcome.values());
  }

  @Test
  void directoryTargetSurvivesEditsToStoredGaps() {
    var outcomes = new HashSet<Outcome>();
    for (int run = 0; run < 1000; run++) {
      byte[] input = new byte[5 * random.nextInt(1, 5) + 1];
      random.nextBytes(input);
      if (run % 2 == 0) {
        // Sets the gap of a group that starts at a multiple of 8 pages, and updates its checksum.
        input[0] = -1;
        input[2] &= 0x18;
        input[3] = 59;
      }
      outcomes.add(DirectoryFuzzer.checkDirectory(input));
    }
    assertThat(outcomes).contains(Outcome.INTACT, Outcome.DAMAGED);
  }
}
