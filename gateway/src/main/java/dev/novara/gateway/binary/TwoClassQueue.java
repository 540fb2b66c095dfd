package dev.novara.gateway.binary;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A queue in which light and heavy items take turns. A quiet firm then waits for one flooding firm
 * and not for all, and many quiet firms starve no busy one.
 */
final class TwoClassQueue<T> {
  private final Queue<T> lightItems = new ArrayDeque<>();
  private final Queue<T> heavyItems = new ArrayDeque<>();
  private boolean isHeavyNext;

  void add(T item, boolean isLight) {
    (isLight ? lightItems : heavyItems).add(item);
  }

  T remove() {
    boolean isHeavy = lightItems.isEmpty() || (isHeavyNext && !heavyItems.isEmpty());
    isHeavyNext = !isHeavy;
    return (isHeavy ? heavyItems : lightItems).remove();
  }

  int size() {
    return lightItems.size() + heavyItems.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }
}
