package dev.novara.protocol.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Looks up functions of the C library. */
public final class Libc {
  private Libc() {}

  public static MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    return Linker.nativeLinker().downcallHandle(findAddress(name), descriptor, options);
  }

  public static MemorySegment findAddress(String name) {
    return Linker.nativeLinker().defaultLookup().findOrThrow(name);
  }

  /**
   * Returns the text of {@code errno} that this C library and locale give, as the JDK reports it.
   */
  public static String describeError(int errno) {
    try {
      var text =
          (MemorySegment)
              findFunction(
                      "strerror", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT))
                  .invokeExact(errno);
      return text.reinterpret(Integer.MAX_VALUE).getString(0);
    } catch (Throwable throwable) {
      throw new IllegalStateException(throwable);
    }
  }
}
