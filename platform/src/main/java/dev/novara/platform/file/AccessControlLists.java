package dev.novara.platform.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.runtime.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Edits the POSIX access control lists of files, which {@code java.nio} does not support on Linux.
 * A list is an extended attribute in the format of {@code linux/posix_acl_xattr.h}: the version as
 * a u32, then a tag u16, permissions u16 and id u32 for each entry, sorted by tag and id.
 */
public final class AccessControlLists {
  public static final int NONE = 0;
  public static final int SEARCH = 1;
  public static final int READ = 4;
  public static final int READ_WRITE = 6;

  private static final String ATTRIBUTE = "system.posix_acl_access";
  private static final int VERSION = 2;
  private static final int MAX_ATTRIBUTE_BYTES = 1 << 16;
  private static final int ENTRY_BYTES = 8;
  private static final int UNDEFINED_ID = -1;
  private static final int OWNER = 0x01;
  private static final int USER = 0x02;
  private static final int OWNING_GROUP = 0x04;
  private static final int GROUP = 0x08;
  private static final int MASK = 0x10;
  private static final int OTHER = 0x20;
  private static final int ENODATA = 61;

  /** The offset of {@code pw_uid}, which follows two pointers in {@code struct passwd}. */
  private static final long USER_ID_OFFSET = 2 * ADDRESS.byteSize();

  private static final Linker.Option CAPTURE_ERRNO = Linker.Option.captureCallState("errno");
  private static final MethodHandle GETXATTR =
      Libc.findFunction(
          "getxattr",
          FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG),
          CAPTURE_ERRNO);
  private static final MethodHandle SETXATTR =
      Libc.findFunction(
          "setxattr",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT),
          CAPTURE_ERRNO);
  private static final MethodHandle GETPWNAM =
      Libc.findFunction("getpwnam", FunctionDescriptor.of(ADDRESS, ADDRESS));
  private static final MethodHandle GETPWUID =
      Libc.findFunction("getpwuid", FunctionDescriptor.of(ADDRESS, JAVA_INT));

  private record Entry(int tag, int permissions, int id) {}

  private AccessControlLists() {}

  /** Returns the id of the user with that name, if there is one. */
  public static synchronized OptionalInt findUserId(String userName) {
    try (Arena arena = Arena.ofConfined()) {
      var user = (MemorySegment) call(GETPWNAM, arena.allocateFrom(userName));
      return user.address() == 0
          ? OptionalInt.empty()
          : OptionalInt.of(
              user.reinterpret(USER_ID_OFFSET + Integer.BYTES).get(JAVA_INT, USER_ID_OFFSET));
    }
  }

  /** Returns the name of the user with that id, if there is one. */
  public static synchronized Optional<String> findUserName(int userId) {
    var user = (MemorySegment) call(GETPWUID, userId);
    if (user.address() == 0) {
      return Optional.empty();
    }
    MemorySegment name = user.reinterpret(ADDRESS.byteSize()).get(ADDRESS, 0);
    return Optional.of(name.reinterpret(Integer.MAX_VALUE).getString(0));
  }

  /** Returns the permissions in the entry of {@code userId}, or {@link #NONE}. */
  public static int getUserPermissions(Path path, int userId) throws IOException {
    return getPermissions(readEntries(path), USER, userId);
  }

  /** Returns the ids of the users that have an entry of their own. */
  public static List<Integer> listUserIds(Path path) throws IOException {
    return readEntries(path).stream().filter(entry -> entry.tag == USER).map(Entry::id).toList();
  }

  /** Also checks that the mask, which {@code chmod} sets, permits {@code permissions}. */
  public static boolean hasUserPermissions(Path path, int userId, int permissions)
      throws IOException {
    List<Entry> entries = readEntries(path);
    return getPermissions(entries, USER, userId) == permissions
        && (getPermissions(entries, MASK, UNDEFINED_ID) & permissions) == permissions;
  }

  private static int getPermissions(List<Entry> entries, int tag, int id) {
    return entries.stream()
        .filter(entry -> entry.tag == tag && entry.id == id)
        .mapToInt(Entry::permissions)
        .sum();
  }

  /**
   * Replaces the entry of {@code userId}, or removes it for {@link #NONE}. It writes the other
   * entries back, so the caller must exclude concurrent changes to them.
   */
  public static void setUserPermissions(Path path, int userId, int permissions) throws IOException {
    List<Entry> entries = readEntries(path);
    entries.removeIf(entry -> entry.tag == MASK || (entry.tag == USER && entry.id == userId));
    if (permissions != NONE) {
      entries.add(new Entry(USER, permissions, userId));
    }
    int mask = 0;
    for (Entry entry : entries) {
      mask |= (entry.tag & (USER | OWNING_GROUP | GROUP)) != 0 ? entry.permissions : 0;
    }
    entries.add(new Entry(MASK, mask, UNDEFINED_ID));
    entries.sort(
        Comparator.comparing(Entry::tag).thenComparing(Entry::id, Integer::compareUnsigned));
    writeEntries(path, entries);
  }

  private static List<Entry> readEntries(Path path) throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      MemorySegment value = arena.allocate(MAX_ATTRIBUTE_BYTES);
      long length =
          (long)
              call(
                  GETXATTR,
                  state,
                  arena.allocateFrom(path.toString()),
                  arena.allocateFrom(ATTRIBUTE),
                  value,
                  value.byteSize());
      if (length >= 0) {
        ByteBuffer bytes = value.asSlice(0, length).asByteBuffer().order(LITTLE_ENDIAN);
        for (bytes.position(Integer.BYTES); bytes.hasRemaining(); ) {
          entries.add(new Entry(bytes.getChar(), bytes.getChar(), bytes.getInt()));
        }
      } else if (getErrno(state) == ENODATA) {
        int mode = (int) Files.getAttribute(path, "unix:mode");
        entries.add(new Entry(OWNER, (mode >> 6) & 7, UNDEFINED_ID));
        entries.add(new Entry(OWNING_GROUP, (mode >> 3) & 7, UNDEFINED_ID));
        entries.add(new Entry(OTHER, mode & 7, UNDEFINED_ID));
      } else {
        throw createException(path, state);
      }
    }
    return entries;
  }

  private static void writeEntries(Path path, List<Entry> entries) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      MemorySegment value = arena.allocate(Integer.BYTES + (long) entries.size() * ENTRY_BYTES);
      ByteBuffer bytes = value.asByteBuffer().order(LITTLE_ENDIAN).putInt(VERSION);
      for (Entry entry : entries) {
        bytes.putShort((short) entry.tag).putShort((short) entry.permissions).putInt(entry.id);
      }
      int result =
          (int)
              call(
                  SETXATTR,
                  state,
                  arena.allocateFrom(path.toString()),
                  arena.allocateFrom(ATTRIBUTE),
                  value,
                  value.byteSize(),
                  0);
      if (result != 0) {
        throw createException(path, state);
      }
    }
  }

  private static int getErrno(MemorySegment state) {
    long offset = Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));
    return state.get(JAVA_INT, offset);
  }

  private static IOException createException(Path path, MemorySegment state) {
    return new IOException(
        "access control list of " + path + ": " + Libc.describeError(getErrno(state)));
  }

  private static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable exception) {
      throw new IllegalStateException(exception);
    }
  }
}
