package dev.novara.book;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * A stored log must replay as it did, also where the reference book leaves a choice, such as which
 * orders are long. The book of release 0.5.0 computed the expected digests.
 */
class ReleasedResultsTest {
  @ParameterizedTest
  @CsvFileSource(resources = "/released-results.csv")
  void logOfRelease5KeepsItsResultsEventsAndState(int seed, long expectedDigest) {
    assertThat(ResultDigest.computeDigest(seed)).isEqualTo(expectedDigest);
  }
}
