package dev.novara.protocol.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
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
}
