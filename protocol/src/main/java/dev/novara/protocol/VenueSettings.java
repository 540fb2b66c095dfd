package dev.novara.protocol;

/**
 * The settings that affect results. They are recorded in the log and never change for a cluster.
 * Firm {@code f} belongs to lane {@code f % laneCount}.
 */
public record VenueSettings(int laneCount, int firmCount, int bookCapacity) {
  public VenueSettings {
    Ranges.checkRange("lanes", laneCount, 1, Limits.MAX_LANES);
    Ranges.checkRange("firms", firmCount, 1, Limits.MAX_FIRMS);
    Ranges.checkRange("book_capacity", bookCapacity, 1, Limits.MAX_BOOK_CAPACITY);
  }

  public int getLane(int firm) {
    return firm % laneCount;
  }
}
