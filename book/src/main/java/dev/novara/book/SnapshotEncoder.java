package dev.novara.book;

import static dev.novara.book.Layout.NULL;

import dev.novara.protocol.OrderFlags;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Writes the orders and firms of a {@link BookSnapshot} in parts of bounded work. It reads a book's
 * memory, or a copy that it owns. One thread at a time uses an instance.
 */
public final class SnapshotEncoder implements AutoCloseable {
  /** Holds about 3,400 orders or 8,000 ids, each of which can be a cache miss. */
  private static final int PART_BYTES = 1 << 16;

  private final long base;
  private final OrderSearch search;
  private final int[] firms;
  private final OutputStream output;
  private final ByteBuffer part = ByteBuffer.allocate(PART_BYTES);
  private final @Nullable BookMemory ownedMemory;

  /** The two sides' queues, and then the firms' lists. */
  private int listIndex = -1;

  private long nextOrder = NULL;

  SnapshotEncoder(
      long base, OrderSearch search, int[] firms, OutputStream output, @Nullable BookMemory copy) {
    this.base = base;
    this.search = search;
    this.firms = firms;
    this.output = output;
    ownedMemory = copy;
  }

  /** Writes the next part, and returns true if the snapshot is complete. */
  public boolean writePart() throws IOException {
    part.clear();
    while (!isComplete() && part.remaining() >= BookSnapshot.ENCODED_ORDER_BYTES) {
      if (nextOrder == NULL) {
        startNextList();
      } else if (listIndex <= OrderFlags.SELL) {
        part.putShort((short) search.getFirm(nextOrder))
            .put((byte) (listIndex | search.getDayFlag(nextOrder)))
            .putLong(search.getId(nextOrder))
            .putInt(search.getPrice(nextOrder))
            .putInt(search.getQuantity(nextOrder));
        nextOrder = search.findNextOrder(nextOrder);
      } else {
        part.putLong(search.getId(nextOrder));
        nextOrder = search.findNextOfFirm(nextOrder);
      }
    }
    output.write(part.array(), 0, part.position());
    return isComplete();
  }

  /** Frees the copy. It leaves the stream open. */
  @Override
  public void close() {
    listIndex = firms.length + 2;
    CloseHelper.close(ownedMemory);
  }

  void writeAllParts() throws IOException {
    while (!writePart()) {}
    output.flush();
  }

  private boolean isComplete() {
    return listIndex == firms.length + 2;
  }

  private void startNextList() {
    if (listIndex++ > OrderFlags.SELL) {
      part.putLong(0);
    }
    if (listIndex <= OrderFlags.SELL) {
      nextOrder = search.findBestOrder(listIndex);
    } else if (!isComplete()) {
      int firm = firms[listIndex - 2];
      part.putLong(FirmTable.getLastId(base, FirmTable.getRecord(firm)));
      nextOrder = search.findFirstOfFirm(firm);
    }
  }
}
