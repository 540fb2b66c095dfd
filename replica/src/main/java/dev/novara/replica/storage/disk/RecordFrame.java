package dev.novara.replica.storage.disk;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.replica.storage.log.GroupHeader;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The first eight bytes of each stored header. Every format version keeps this layout, so that an
 * unknown version is distinguishable from damage.
 *
 * <pre>
 * 0  u32  CRC32C of bytes [4, length)
 * 4  u16  length, this frame included
 * 6  u8   type
 * 7  u8   format version
 * </pre>
 */
public final class RecordFrame {
  public static final int VERSION = 2;
  public static final int OLDEST_VERSION = 1;
  static final int BYTES = 8;

  /** The code is the stored type. */
  public enum Type {
    METADATA('M', "replica metadata", 4),
    FORMER_END('E', "former end of the log", 1),
    GROUP('G', "log segment", GroupHeader.STORED_GAP_VERSION),
    SNAPSHOT('S', "snapshot", VERSION),
    MANIFEST('B', "backup manifest", 3);

    private final byte code;
    private final String description;
    private final int version;

    Type(char code, String description, int version) {
      this.code = (byte) code;
      this.description = description;
      this.version = version;
    }
  }

  private RecordFrame() {}

  /** Writes the frame of a record whose fields are already in {@code buffer}. */
  public static void seal(MutableDirectBuffer buffer, Type type, int length) {
    seal(buffer, type, type.version, length);
  }

  public static void seal(MutableDirectBuffer buffer, Type type, int version, int length) {
    buffer.putShort(4, (short) length, LITTLE_ENDIAN);
    buffer.putByte(6, type.code);
    buffer.putByte(7, (byte) version);
    buffer.putInt(0, computeChecksum(buffer, 4, length - 4), LITTLE_ENDIAN);
  }

  /** Checks the record at the start of the page at {@code offset}. */
  public static boolean isIntact(DirectBuffer buffer, int offset, Type type, int expectedLength) {
    int length = Short.toUnsignedInt(buffer.getShort(offset + 4, LITTLE_ENDIAN));
    if (buffer.getByte(offset + 6) != type.code
        || length < BYTES
        || length > PAGE_BYTES
        || buffer.getInt(offset, LITTLE_ENDIAN)
            != computeChecksum(buffer, offset + 4, length - 4)) {
      return false;
    }
    int version = getVersion(buffer, offset);
    if (version < OLDEST_VERSION || version > type.version) {
      throw new UnsupportedVersionException(type.description, version, type.version);
    }
    return length == expectedLength;
  }

  public static int getVersion(DirectBuffer buffer, int offset) {
    return Byte.toUnsignedInt(buffer.getByte(offset + 7));
  }

  public static int computeChecksum(DirectBuffer buffer, int offset, int length) {
    byte[] bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
