package dev.novara.gateway;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;

/**
 * The lanes' results that await their reports, in order for each firm. The firms take turns, so a
 * step with many events delays only its own firm.
 */
final class ResultBacklog {
  private final SequencedMap<Integer, Queue<Task>> tasksByFirm = new LinkedHashMap<>();

  private record Task(int lane, long resumeStep, BooleanSupplier action) {}

  /**
   * Queues {@code action}, which creates about one report in each call, until it returns true.
   *
   * @param resumeStep a step from which {@code lane} would give this and all later results again
   */
  void addTask(int firm, int lane, long resumeStep, BooleanSupplier action) {
    tasksByFirm
        .computeIfAbsent(firm, _ -> new ArrayDeque<>())
        .add(new Task(lane, resumeStep, action));
  }

  boolean isEmpty() {
    return tasksByFirm.isEmpty();
  }

  boolean hasTasks(int firm) {
    return tasksByFirm.containsKey(firm);
  }

  int getFirmCount() {
    return tasksByFirm.size();
  }

  /** Calls at most {@code maxCount} actions, and returns their count. */
  int runTasks(int maxCount) {
    int count = 0;
    for (; count < maxCount && !tasksByFirm.isEmpty(); count++) {
      var entry = tasksByFirm.pollFirstEntry();
      Queue<Task> tasks = entry.getValue();
      if (tasks.element().action.getAsBoolean()) {
        tasks.remove();
      }
      if (!tasks.isEmpty()) {
        tasksByFirm.putLast(entry.getKey(), tasks);
      }
    }
    return count;
  }

  /** Returns the least resume step of the lane's tasks, or {@code endStep} if that is lower. */
  long getResumeStep(int lane, long endStep) {
    long step = endStep;
    for (Queue<Task> tasks : tasksByFirm.values()) {
      if (tasks.element().lane == lane) {
        step = Math.min(step, tasks.element().resumeStep);
      }
    }
    return step;
  }
}
