package dev.novara.audit.record;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** One lane of the C library, through the functions of {@code lane_calls.c}. */
@SuppressWarnings("restricted") // bin/audit enables native access.
final class CLane {
  /** The values of {@code enum novara_status}, in its order. */
  enum Status {
    OK,
    NOT_READY,
    RING_FULL,
    CLOSED_INTERVAL,
    SYSTEM_ERROR,
    OTHER_FORMAT,
    LANE_IN_USE,
    LANE_DETACHED,
    DAMAGED,
    EVENTS_LOST,
    DIRECTORY_REPLACED
  }

  private static final Status[] STATUSES = Status.values();
  private static final int WORD_COUNT = 1024;

  private final SymbolLookup library =
      SymbolLookup.libraryLookup(
          Path.of(System.getProperty("novara.home"), "lib/liblanecalls.so"), Arena.ofAuto());
  private final Map<String, MethodHandle> functions = new HashMap<>();
  private final MemorySegment words = Arena.ofAuto().allocate(JAVA_LONG, WORD_COUNT);
  private MemorySegment lane = MemorySegment.NULL;

  CLane() {
    callFunction("get_lane_size");
    lane = Arena.ofAuto().allocate(getWord(0), Long.BYTES);
  }

  Status open(Path laneDirectory, int firm, long eventStep) {
    words.setString(2 * Long.BYTES, laneDirectory.toString());
    return callFunction("open_lane", firm, eventStep);
  }

  Status callFunction(String name, long... arguments) {
    MemorySegment.copy(arguments, 0, words, JAVA_LONG, 0, arguments.length);
    MethodHandle function =
        functions.computeIfAbsent(
            name,
            _ ->
                Linker.nativeLinker()
                    .downcallHandle(
                        library.findOrThrow(name),
                        FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS)));
    try {
      return STATUSES[(int) function.invokeExact(lane, words)];
    } catch (Throwable failure) {
      throw new IllegalStateException("the call of " + name + " failed", failure);
    }
  }

  /** Returns a result of the last call. */
  long getWord(int index) {
    return words.getAtIndex(JAVA_LONG, index);
  }
}
