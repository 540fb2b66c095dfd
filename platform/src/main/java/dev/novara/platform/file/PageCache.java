package dev.novara.platform.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.protocol.runtime.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Evicts files from the kernel's page cache. After a failed flush, Linux can keep pages that never
 * reached the disk, and mark them clean. A later process would read them, and its own flush would
 * succeed (journal/platform-assumptions.md).
 */
public final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private static final MethodHandle OPEN =
      Libc.findFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle ADVISE =
      Libc.findFunction(
          "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE =
      Libc.findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

  private PageCache() {}

  /** Evicts the clean pages of {@code path}. A file that cannot be opened cannot be read either. */
  public static void evictFile(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
      if (descriptor >= 0) {
        ADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable throwable) {
      throw new IllegalStateException("cannot evict " + path + " from the page cache", throwable);
    }
  }
}
