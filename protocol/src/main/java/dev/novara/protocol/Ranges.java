package dev.novara.protocol;

/**
 * Checks a user's numbers. The {@link NovaraException} names the setting, its range and its value.
 */
public final class Ranges {
  private Ranges() {}

  /** Both limits are inclusive. */
  public static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new NovaraException(
          name + " must be from " + minimum + " to " + maximum + ", but is " + value);
    }
  }

  public static void checkMinimum(String name, long value, long minimum) {
    if (value < minimum) {
      throw new NovaraException(name + " must be " + minimum + " or more, but is " + value);
    }
  }
}
