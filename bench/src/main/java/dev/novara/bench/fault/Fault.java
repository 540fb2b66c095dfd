package dev.novara.bench.fault;

import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A fault, written {@code ACTION:TARGET@START_MS[+DURATION_MS]}.
 *
 * @param targetIndex is 0 if the target {@link Target#isLeader is the leader}
 * @param startMillis counts from the start of the first phase
 */
public record Fault(
    Action action, Target target, int targetIndex, long startMillis, OptionalLong durationMillis) {
  private static final Pattern SYNTAX =
      Pattern.compile("([a-z-]+):([a-z]+)(\\d{0,2})@(\\d{1,9})(?:\\+(\\d{1,9}))?");

  /** The kind of process that a fault hits. */
  public enum Target {
    SEQUENCER,
    GUARD,
    REPLICA,
    GATEWAY,
    CLIENT,
    /** The sequencers and guards of the active sequencer's lane directory. */
    HOST;

    /** Returns whether it means the active sequencer, and so has no index. */
    public boolean isLeader() {
      return this == SEQUENCER || this == HOST;
    }
  }

  /** What a fault does. */
  public enum Action {
    KILL,
    PAUSE,
    SLOW_DISK,
    PARTITION,
    WIPE,
    ROLLBACK,
    CORRUPT;

    /** Returns whether it changes the files of a replica. */
    public boolean isDestructive() {
      return this == WIPE || this == ROLLBACK || this == CORRUPT;
    }

    private List<Target> getTargets() {
      return switch (this) {
        case KILL, PAUSE -> List.of(Target.values());
        case PARTITION -> List.of(Target.SEQUENCER, Target.REPLICA);
        case SLOW_DISK, WIPE, ROLLBACK, CORRUPT -> List.of(Target.REPLICA);
      };
    }
  }

  public static Fault parseFault(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw createError(
          text, "expected ACTION:TARGET@START_MS[+DURATION_MS], as in pause:replica2@1000+500");
    }
    Action action = parseConstant(text, "action", matcher.group(1), List.of(Action.values()));
    Target target =
        parseConstant(text, "target of " + matcher.group(1), matcher.group(2), action.getTargets());
    if (matcher.group(3).isEmpty() != target.isLeader()) {
      throw createError(
          text,
          "the target must be sequencer or host, or have an index, as in replica0, guard0 or client0");
    }
    int index = target.isLeader() ? 0 : Integer.parseInt(matcher.group(3));
    if (target == Target.REPLICA && index >= Limits.REPLICA_COUNT) {
      throw createError(text, "the replicas are replica0 to replica" + (Limits.REPLICA_COUNT - 1));
    }
    String duration = matcher.group(5);
    return new Fault(
        action,
        target,
        index,
        Long.parseLong(matcher.group(4)),
        duration == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(duration)));
  }

  /** Refuses a fault that would start after the run, or whose target does not exist in it. */
  public void checkFault(long runMillis, int guardCount, int gatewayCount, int clientCount) {
    if (startMillis >= runMillis) {
      throw createError(toString(), "it starts after the phases, which last " + runMillis + " ms");
    }
    int count =
        switch (target) {
          case GUARD -> guardCount;
          case GATEWAY -> gatewayCount;
          case CLIENT -> clientCount;
          default -> Limits.REPLICA_COUNT;
        };
    if (targetIndex >= count) {
      throw createError(
          toString(),
          "the run has " + count + " " + formatConstant(target) + " processes, numbered from 0");
    }
  }

  @Override
  public String toString() {
    return formatConstant(action)
        + ":"
        + formatConstant(target)
        + (target.isLeader() ? "" : targetIndex)
        + "@"
        + startMillis
        + (durationMillis.isPresent() ? "+" + durationMillis.getAsLong() : "");
  }

  private static <T extends Enum<T>> T parseConstant(
      String text, String subject, String name, List<T> constants) {
    List<String> names = constants.stream().map(Fault::formatConstant).toList();
    if (!names.contains(name)) {
      throw createError(text, "the " + subject + " must be one of " + names + ", but is " + name);
    }
    return constants.get(names.indexOf(name));
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static NovaraException createError(String text, String reason) {
    return new NovaraException("invalid fault '" + text + "': " + reason);
  }
}
