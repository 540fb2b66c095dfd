package dev.novara.client.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ExpectedToFail;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class UncachedResolverTest {
  private static final long CACHE_MILLIS = 30_000;
  private static final long RETRY_MILLIS = 100;

  @Test
  void longNameIsResolvedForEachConnection() {
    assertThat(findLongestMillisBetweenLookups("gateway0.example")).isEqualTo(RETRY_MILLIS);
  }

  @Test
  void fourSpellingsAreSpreadOverTheLifetimeOfTheCache() {
    assertThat(findLongestMillisBetweenLookups("gw0")).isEqualTo(CACHE_MILLIS / 4);
  }

  @Test
  @ExpectedToFail(value = "two letters have four spellings", failure = "expected: 100L")
  void shortNameIsResolvedForEachConnection() {
    assertThat(findLongestMillisBetweenLookups("gw0")).isEqualTo(RETRY_MILLIS);
  }

  /** Models the JVM's cache under a client that keeps reconnecting. */
  private static long findLongestMillisBetweenLookups(String host) {
    var resolver = new UncachedResolver(host);
    Map<String, Long> expiryMillis = new HashMap<>();
    long lookupMillis = 0;
    long longestMillis = 0;
    for (long millis = 0; millis < 4 * CACHE_MILLIS; millis += RETRY_MILLIS) {
      String spelling = resolver.selectSpelling(TimeUnit.MILLISECONDS.toNanos(millis));
      if (expiryMillis.getOrDefault(spelling, 0L) <= millis) {
        expiryMillis.put(spelling, millis + CACHE_MILLIS);
        longestMillis = Math.max(longestMillis, millis - lookupMillis);
        lookupMillis = millis;
      }
    }
    return longestMillis;
  }
}
