package dev.novara.client.recovery;

import org.agrona.UnsafeApi;

/** A copy of the header and the history of a {@link ClientState}, which a failed open restores. */
public final class StateSnapshot {
  private final long headerAddress;
  private final long historyAddress;
  private final long[] headerWords;
  private final long[] historyWords;

  StateSnapshot(long address, long sizeBytes) {
    headerAddress = address;
    historyAddress = address + sizeBytes - KnownHistory.SIZE_BYTES;
    headerWords = readWords(headerAddress, ClientState.QUEUES_OFFSET);
    historyWords = readWords(historyAddress, KnownHistory.SIZE_BYTES);
  }

  /** The {@link ClientState} object must not be used afterwards. */
  public void restoreState() {
    writeChangedWords(historyAddress, historyWords);
    writeChangedWords(headerAddress, headerWords);
  }

  private static long[] readWords(long address, int byteCount) {
    var words = new long[byteCount / Long.BYTES];
    for (int index = 0; index < words.length; index++) {
      words[index] = UnsafeApi.getLong(address + (long) index * Long.BYTES);
    }
    return words;
  }

  /** Leaves the unchanged pages clean. */
  private static void writeChangedWords(long address, long[] words) {
    for (int index = 0; index < words.length; index++) {
      long wordAddress = address + (long) index * Long.BYTES;
      if (UnsafeApi.getLong(wordAddress) != words[index]) {
        UnsafeApi.putLongRelease(null, wordAddress, words[index]);
      }
    }
  }
}
