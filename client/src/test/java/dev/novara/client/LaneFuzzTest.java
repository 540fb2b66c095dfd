package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ResultCode;
import java.util.HashSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Runs the lane target on seeded inputs. bin/fuzz runs it under Jazzer. */
class LaneFuzzTest {
  @Test
  void faultyLaneAffectsNeitherAnotherLaneNorTheLog() {
    var random = new SplittableRandom(1);
    var resultCodes = new HashSet<Integer>();
    for (int run = 0; run < 500; run++) {
      byte[] input = new byte[2000];
      random.nextBytes(input);
      LaneFuzzer.checkLanes(input).forEach(result -> resultCodes.add(result.code()));
    }
    assertThat(resultCodes)
        .contains(
            ResultCode.FILLED,
            ResultCode.DUPLICATE_ID,
            ResultCode.INVALID_TYPE,
            ResultCode.INVALID_FLAGS,
            ResultCode.INVALID_ID,
            ResultCode.INVALID_FIRM);
  }
}
