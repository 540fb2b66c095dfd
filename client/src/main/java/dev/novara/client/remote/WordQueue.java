package dev.novara.client.remote;

import org.agrona.UnsafeApi;

/** A growing queue of entries with a fixed count of words, addressed by a running index. */
final class WordQueue {
  private static final int INITIAL_CAPACITY = 256;

  private final int wordCount;
  private long[] words;
  private int indexMask = INITIAL_CAPACITY - 1;

  long head;
  long tail;

  /** The entries before this one need no delay notice. */
  long delayedEnd;

  WordQueue(int entryBytes) {
    wordCount = entryBytes / Long.BYTES;
    words = new long[INITIAL_CAPACITY * wordCount];
  }

  boolean isEmpty() {
    return head == tail;
  }

  /** Returns the word at {@code byteOffset} of entry {@code index}. */
  long getWord(long index, int byteOffset) {
    return words[getStart(index) + byteOffset / Long.BYTES];
  }

  /** Appends a copy of the entry at {@code address}. */
  void addEntry(long address) {
    if (tail - head > indexMask) {
      // Each entry is then at both positions that the next bit of its index can select.
      long[] newWords = new long[2 * words.length];
      System.arraycopy(words, 0, newWords, 0, words.length);
      System.arraycopy(words, 0, newWords, words.length, words.length);
      words = newWords;
      indexMask = 2 * indexMask + 1;
    }
    int start = getStart(tail++);
    for (int word = 0; word < wordCount; word++) {
      words[start + word] = UnsafeApi.getLong(address + (long) word * Long.BYTES);
    }
  }

  /** Copies entry {@code index} to {@code address}, and returns {@code address}. */
  long copyEntry(long index, long address) {
    int start = getStart(index);
    for (int word = 0; word < wordCount; word++) {
      UnsafeApi.putLong(address + (long) word * Long.BYTES, words[start + word]);
    }
    return address;
  }

  private int getStart(long index) {
    return ((int) index & indexMask) * wordCount;
  }
}
