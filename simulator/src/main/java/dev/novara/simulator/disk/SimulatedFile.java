package dev.novara.simulator.disk;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/** The visible and the durable content of a file. Pages are immutable, so copies share them. */
final class SimulatedFile {
  private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];
  private static final int SECTOR_BYTES = 512;

  private final List<byte[]> pages = new ArrayList<>();
  private final List<byte[]> durablePages = new ArrayList<>();
  private final BitSet dirtyPages = new BitSet();

  long getSize() {
    return (long) pages.size() * PAGE_BYTES;
  }

  boolean isDirty() {
    return !dirtyPages.isEmpty() || pages.size() != durablePages.size();
  }

  SimulatedFile copyDurableContent() {
    var copy = new SimulatedFile();
    copy.pages.addAll(durablePages);
    copy.durablePages.addAll(durablePages);
    return copy;
  }

  void read(ByteBuffer buffer, long position) {
    for (long index = position / PAGE_BYTES;
        index < pages.size() && buffer.hasRemaining();
        index++) {
      buffer.put(pages.get((int) index));
    }
  }

  void write(ByteBuffer buffer, long position, int pageCount) {
    int firstIndex = (int) (position / PAGE_BYTES);
    for (int index = firstIndex; index < firstIndex + pageCount; index++) {
      byte[] page = new byte[PAGE_BYTES];
      buffer.get(page);
      resize(pages, Math.max(pages.size(), index + 1));
      pages.set(index, page);
      dirtyPages.set(index);
    }
  }

  void flush() {
    resize(durablePages, pages.size());
    for (int index = dirtyPages.nextSetBit(0);
        index >= 0;
        index = dirtyPages.nextSetBit(index + 1)) {
      durablePages.set(index, pages.get(index));
    }
    dirtyPages.clear();
  }

  void losePower(SplittableRandom random) {
    if (!isDirty()) {
      return;
    }
    int outcome = random.nextInt(4);
    if (outcome == 0) {
      flush();
    } else if (outcome > 1) {
      resize(
          durablePages,
          random.nextBoolean()
              ? pages.size()
              : random.nextInt(durablePages.size(), pages.size() + 1));
      dirtyPages.stream()
          .filter(index -> index < durablePages.size())
          .forEach(
              index ->
                  durablePages.set(
                      index, tearPage(durablePages.get(index), pages.get(index), random)));
    }
    pages.clear();
    pages.addAll(durablePages);
    dirtyPages.clear();
  }

  void flipBit(long bitIndex) {
    int index = (int) (bitIndex / Byte.SIZE / PAGE_BYTES);
    byte[] page = pages.get(index).clone();
    page[(int) (bitIndex / Byte.SIZE % PAGE_BYTES)] ^= (byte) (1 << (bitIndex % Byte.SIZE));
    pages.set(index, page);
    if (!dirtyPages.get(index) && index < durablePages.size()) {
      durablePages.set(index, page);
    }
  }

  /** Favors the start of a page, because most pages of a small log end in padding. */
  long chooseBit(SplittableRandom random) {
    long pageOffset = (long) random.nextInt(pages.size()) * PAGE_BYTES;
    return pageOffset * Byte.SIZE
        + random.nextInt((random.nextBoolean() ? 256 : PAGE_BYTES) * Byte.SIZE);
  }

  private static byte[] tearPage(byte[] oldPage, byte[] newPage, SplittableRandom random) {
    byte[] page = oldPage.clone();
    switch (random.nextInt(6)) {
      case 0 -> random.nextBytes(page);
      case 1 -> System.arraycopy(newPage, 0, page, 0, random.nextInt(SECTOR_BYTES));
      case 2, 3 -> {
        for (int offset = 0; offset < PAGE_BYTES; offset += SECTOR_BYTES) {
          System.arraycopy(
              random.nextBoolean() ? newPage : oldPage, offset, page, offset, SECTOR_BYTES);
        }
      }
      case 4 -> page = newPage;
      default -> {}
    }
    return page;
  }

  private static void resize(List<byte[]> list, int size) {

    while (list.size() < size) {
      list.add(ZERO_PAGE);
    }
  }
}
