package dev.novara.protocol.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/** Asks Linux for transparent huge pages. */
public final class HugePages {
  public static final int PAGE_BYTES = 2 << 20;

  private static final int MADV_HUGEPAGE = 14;

  private HugePages() {}

  /**
   * {@code address} is a multiple of {@link #PAGE_BYTES}. The result is ignored: a kernel without
   * such pages only makes the memory slower.
   */
  public static void requestForRange(long address, long sizeBytes) {
    MethodHandle madvise =
        Libc.findFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    try {
      madvise.invokeExact(address, sizeBytes, MADV_HUGEPAGE);
    } catch (Throwable throwable) {
      throw new IllegalStateException("madvise downcall failed", throwable);
    }
  }
}
