package dev.novara.sequencer.round;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A message from one thread to another: a sequence number and up to seven fields. They share one
 * cache line if objects are aligned to 64 bytes. The protocol must keep the sender from changing a
 * field that the receiver can still read.
 */
final class Mailbox {
  /** With the array header, the line has 128 bytes of padding on each side. */
  private static final int SEQUENCE_INDEX = 14;

  private final AtomicLongArray words = new AtomicLongArray(SEQUENCE_INDEX + 24);

  void setField(int fieldIndex, long value) {
    words.setPlain(SEQUENCE_INDEX + 1 + fieldIndex, value);
  }

  long getField(int fieldIndex) {
    return words.getPlain(SEQUENCE_INDEX + 1 + fieldIndex);
  }

  /** Makes all earlier stores visible to a thread that then reads {@code sequence}. */
  void publishSequence(long sequence) {
    words.setRelease(SEQUENCE_INDEX, sequence);
  }

  long readSequence() {
    return words.getAcquire(SEQUENCE_INDEX);
  }
}
