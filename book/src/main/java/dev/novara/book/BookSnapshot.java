package dev.novara.book;

import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.stream.IntStream;

/**
 * The stored form of a book, big-endian. Equal logical states give equal bytes. It has no checksum,
 * because the file that holds it has one.
 *
 * <pre>
 * header     int magic "NVBK", int version, int lanes, int firms, int book capacity,
 *            long last step, int order count
 * controls   as {@link ControlsSnapshot} describes; absent in version 1
 * each order bids, then asks, in priority order:
 *            short firm, byte side | day flag, long id, int price, int quantity
 * each firm  by ascending number: long last id, the ids of its orders ascending, long 0
 * </pre>
 */
final class BookSnapshot {
  static final int VERSION = 4;

  static final int ENCODED_ORDER_BYTES = 19;

  private static final int MAGIC = 0x4E56424B;
  private static final int BUFFER_BYTES = 1 << 14;

  private final long base;
  private final VenueSettings settings;
  private final VenueControls controls;
  private final OrderStore store;
  private final OrderLoader loader;

  BookSnapshot(
      long base,
      VenueSettings settings,
      VenueControls controls,
      OrderStore store,
      OrderLoader loader) {
    this.base = base;
    this.settings = settings;
    this.controls = controls;
    this.store = store;
    this.loader = loader;
  }

  /** Writes what precedes the orders, and returns the firms for a {@link SnapshotEncoder}. */
  int[] writeHeader(long lastStep, OutputStream stream) throws IOException {
    var output = new DataOutputStream(new BufferedOutputStream(stream, BUFFER_BYTES));
    output.writeInt(MAGIC);
    output.writeInt(VERSION);
    output.writeInt(settings.laneCount());
    output.writeInt(settings.firmCount());
    output.writeInt(settings.bookCapacity());
    output.writeLong(lastStep);
    output.writeInt(store.getOrderCount());
    ControlsSnapshot.write(controls, output);
    output.flush();
    return listFirms(controls);
  }

  /** Loads the snapshot into the empty book, and returns its last step. */
  long read(InputStream stream) throws IOException {
    var input = new DataInputStream(new BufferedInputStream(stream, BUFFER_BYTES));
    try {
      int version = readFormat(input, settings);
      long lastStep = input.readLong();
      int orderCount = input.readInt();
      require(lastStep >= 0, "the last step is negative");
      require(orderCount >= 0 && orderCount <= settings.bookCapacity(), "invalid order count");
      if (version > 1) {
        ControlsSnapshot.read(controls, settings.laneCount(), version, input);
      }
      loader.readOrders(input, orderCount);
      long listedCount = 0;
      for (int firm : listFirms(controls)) {
        listedCount += loader.readFirm(input, firm);
        if (version == 2 && FirmTable.getLastId(base, FirmTable.getRecord(firm)) == 0) {
          controls.assumeIdsWereReset(firm);
        }
      }
      require(listedCount == orderCount, "the firms' id lists omit an order");
      return lastStep;
    } catch (EOFException exception) {
      throw new NovaraException("invalid book snapshot: it is truncated", exception);
    }
  }

  private static int[] listFirms(VenueControls controls) {
    return IntStream.range(0, Limits.MAX_FIRMS).filter(controls::hasFirm).toArray();
  }

  static VenueSettings readSettings(InputStream stream) throws IOException {
    var input = new DataInputStream(stream);
    readVersion(input);
    return decodeSettings(input);
  }

  private static VenueSettings decodeSettings(DataInputStream input) throws IOException {
    return new VenueSettings(input.readInt(), input.readInt(), input.readInt());
  }

  private static int readVersion(DataInputStream input) throws IOException {
    require(input.readInt() == MAGIC, "wrong magic number");
    int version = input.readInt();
    if (version < 1 || version > VERSION) {
      throw new NovaraException(
          "book snapshot has version "
              + version
              + ", but this release reads up to version "
              + VERSION);
    }
    return version;
  }

  /** Returns the version. */
  private static int readFormat(DataInputStream input, VenueSettings settings) throws IOException {
    int version = readVersion(input);
    VenueSettings storedSettings = decodeSettings(input);
    if (!storedSettings.equals(settings)) {
      throw new NovaraException(
          "book snapshot has " + storedSettings + ", but the book has " + settings);
    }
    return version;
  }

  static void require(boolean condition, String violation) {
    if (!condition) {
      throw new NovaraException("invalid book snapshot: " + violation);
    }
  }
}
