package dev.novara.platform.thread;

import dev.novara.protocol.NovaraException;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The kernel's notation for a set of CPUs, such as {@code 0-3,8}. */
public final class CpuList {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

  private CpuList() {}

  /** Returns the CPUs in ascending order. */
  public static List<Integer> parse(String text) {
    var cpus = new BitSet();
    for (String range : text.split(",", -1)) {
      Matcher matcher = RANGE.matcher(range.strip());
      int first = matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
      int last = first < 0 || matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
      if (first < 0 || last < first) {
        throw new NovaraException("expected a CPU list such as 0-3,8, but found \"" + text + "\"");
      }
      cpus.set(first, last + 1);
    }
    return cpus.stream().boxed().toList();
  }

  public static String format(Collection<Integer> cpus) {
    var bits = new BitSet();
    cpus.forEach(bits::set);
    var text = new StringJoiner(",");
    int first = bits.nextSetBit(0);
    while (first >= 0) {
      int last = bits.nextClearBit(first) - 1;
      text.add(first == last ? Integer.toString(first) : first + "-" + last);
      first = bits.nextSetBit(last + 1);
    }
    return text.toString();
  }
}
