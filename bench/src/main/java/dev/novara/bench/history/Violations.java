package dev.novara.bench.history;

import java.util.ArrayList;
import java.util.List;

/** Collects broken promises from any thread. It counts all of them and keeps the first messages. */
public final class Violations {
  private static final int MAX_MESSAGE_COUNT = 20;

  private final List<String> messages = new ArrayList<>();
  private long count;

  public synchronized void addViolation(String message) {
    if (count++ < MAX_MESSAGE_COUNT) {
      messages.add(message);
    }
  }

  /** Returns the first messages, and a last line with the count of the others. */
  public synchronized List<String> getMessages() {
    List<String> lines = new ArrayList<>(messages);
    if (count > messages.size()) {
      lines.add((count - messages.size()) + " more violations");
    }
    return lines;
  }
}
