package dev.novara.sequencer.round;

/**
 * Tells the rounds of this process whether to use {@link RoundVectors}. Until C2 has compiled that
 * code, it allocates and loses every round, so only a warm-up that has seen it compiled turns it
 * on.
 */
final class VectorSwitch {
  /** {@code sequencer.options} adds the module, with the options that the vector code requires. */
  static final boolean IS_SUPPORTED =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          && RoundVectors.isSupported();

  private static volatile boolean isOn;

  private VectorSwitch() {}

  static boolean isOn() {
    return isOn;
  }

  static void turnOn() {
    isOn = true;
  }
}
