package dev.novara.audit.check;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The violations and the coverage counts of one audit. Thread-safe. */
public final class Findings {
  public static final String C_RESULT_COUNT_NAME = "final results of the C library";

  private static final int MAX_EXAMPLE_COUNT = 4;

  private final Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<String> measurements = new ArrayList<>();

  public synchronized void addViolation(Promise promise, String message) {
    if (violationCounts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLE_COUNT) {
      examples.computeIfAbsent(promise, key -> new ArrayList<>()).add(message);
    }
  }

  public synchronized void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  public synchronized long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  synchronized void addMeasurement(String line) {
    measurements.add(line);
  }

  public synchronized Set<Promise> getBrokenPromises() {
    return Set.copyOf(violationCounts.keySet());
  }

  public synchronized void print(PrintStream output) {
    output.println(counts);
    measurements.forEach(output::println);
    for (Promise promise : Promise.values()) {
      Long count = violationCounts.get(promise);
      output.printf(
          "%-6s %-10s %s%s%n",
          count == null ? "ok" : "BROKEN",
          promise,
          promise.getDescription(),
          count == null ? "" : " (" + count + " violations)");
      examples
          .getOrDefault(promise, List.of())
          .forEach(example -> output.println("    " + example));
    }
  }
}
