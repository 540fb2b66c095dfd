package dev.novara.protocol.lane;

import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;

/** The settings of one lane directory. Its control file records them for the clients. */
public record LaneSettings(
    VenueSettings venue, int seatCount, int boundNanos, int finalityBoundNanos, int ringCapacity) {
  /** Holds the requests of one bound at 200M requests/s. */
  public static final int DEFAULT_RING_CAPACITY = 1024;

  public static final int MAX_RING_CAPACITY = 1 << 14;

  /** Two rounds and a guard's compare-and-set need this long between processor dies. */
  public static final int MIN_BOUND_NANOS = 3000;

  public LaneSettings {
    if (seatCount < 1 || seatCount > Limits.MAX_SEATS) {
      throw new NovaraException(
          "a lane directory has 1 to " + Limits.MAX_SEATS + " sequencers, but has " + seatCount);
    }
    if (boundNanos < MIN_BOUND_NANOS) {
      throw new NovaraException(
          "the response bound must be at least " + MIN_BOUND_NANOS + " ns, but is " + boundNanos);
    }
    if (Integer.bitCount(ringCapacity) != 1
        || ringCapacity < 1
        || ringCapacity > MAX_RING_CAPACITY) {
      throw new NovaraException(
          "ringCapacity must be a power of two up to "
              + MAX_RING_CAPACITY
              + ", but is "
              + ringCapacity);
    }
  }

  /**
   * Returns the ring capacity of a venue with {@code boundNanos}. A short bound gets a ring for one
   * bound at 50M requests/s, whose lines displace less of the book from the sequencer's cache.
   */
  public static int chooseRingCapacity(int boundNanos) {
    return boundNanos <= 5000 ? DEFAULT_RING_CAPACITY / 4 : DEFAULT_RING_CAPACITY;
  }

  public LaneSettings(VenueSettings venue, int seatCount, int boundNanos, int finalityBoundNanos) {
    this(venue, seatCount, boundNanos, finalityBoundNanos, DEFAULT_RING_CAPACITY);
  }
}
