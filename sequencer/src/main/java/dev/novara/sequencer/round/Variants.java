package dev.novara.sequencer.round;

import java.util.Arrays;

/**
 * Experiments only. The property {@code variants} has settings such as {@code a:1+b:2/a:0}, between
 * which an engine switches at random every millisecond. A missing letter has the value 0.
 */
public final class Variants {
  public static final String[] NAMES = System.getProperty("variants", "a:0").split("/", -1);
  static final int[][] VALUES = Arrays.stream(NAMES).map(Variants::parse).toArray(int[][]::new);
  static int[] current = VALUES[0];

  public static int extraReadCount;

  private Variants() {}

  public static int getIndex(long nanos) {
    long hash = (nanos >> 20) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ hash >>> 29) * 0xBF58476D1CE4E5B9L;
    return (int) ((hash >>> 32) * NAMES.length >>> 32);
  }

  static int get(char letter) {
    return current[letter - 'a'];
  }

  private static int[] parse(String name) {
    int[] values = new int[26];
    for (String part : name.split("\\+", -1)) {
      values[part.charAt(0) - 'a'] = Integer.parseInt(part.substring(2));
    }
    return values;
  }
}
