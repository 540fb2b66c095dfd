package dev.novara.protocol;

/**
 * The protocol versions that one build supports. A version covers all messages between processes
 * and all stored formats. A cluster uses the version of the last {@link ControlKind#START_VERSION}
 * step in its log, or {@link #FIRST}. See docs/upgrades.md.
 */
public record ProtocolVersions(int min, int max) {
  public static final int FIRST = 1;
  public static final int SECOND = 2;

  /** Those of this build. */
  public static final ProtocolVersions SUPPORTED = new ProtocolVersions(FIRST, 2);

  public boolean contains(int version) {
    return version >= min && version <= max;
  }

  /** Returns the highest version that both ranges contain, or 0. */
  public int findCommonVersion(ProtocolVersions other) {
    int version = Math.min(max, other.max);
    return contains(version) && other.contains(version) ? version : 0;
  }

  @Override
  public String toString() {
    return min == max ? "version " + max : "versions " + min + " to " + max;
  }
}
