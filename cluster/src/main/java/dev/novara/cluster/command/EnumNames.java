package dev.novara.cluster.command;

import java.util.Locale;

/** The spelling of enum constants in arguments, files and output. */
public final class EnumNames {
  private EnumNames() {}

  public static String toLowerCase(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
