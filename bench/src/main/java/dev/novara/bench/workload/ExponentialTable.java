package dev.novara.bench.workload;

/** Samples the exponential distribution with mean 1 by interpolation, without a logarithm. */
final class ExponentialTable {
  private static final int INDEX_BITS = 10;
  private static final int FRACTION_BITS = Integer.SIZE - INDEX_BITS;
  private static final int INTERVAL_COUNT = 1 << INDEX_BITS;
  private static final float[] QUANTILES = computeQuantiles();

  private ExponentialTable() {}

  static float drawSample(int randomBits) {
    int index = randomBits >>> FRACTION_BITS;
    float fraction = (randomBits & ((1 << FRACTION_BITS) - 1)) * (1f / (1 << FRACTION_BITS));
    return QUANTILES[index] + (QUANTILES[index + 1] - QUANTILES[index]) * fraction;
  }

  private static float[] computeQuantiles() {
    float[] quantiles = new float[INTERVAL_COUNT + 1];
    for (int index = 0; index < INTERVAL_COUNT; index++) {
      quantiles[index] = (float) -Math.log1p(-(double) index / INTERVAL_COUNT);
    }
    // The unbounded last interval has a mean of 1 above its start, as does one of width 2.
    quantiles[INTERVAL_COUNT] = quantiles[INTERVAL_COUNT - 1] + 2;
    return quantiles;
  }
}
