package dev.novara.protocol.ingress;

/**
 * The decision of the sequencer of {@code epoch} to cancel on disconnect for a firm of a network
 * lane. It applies to no registration after {@code step}, and to none of a later epoch.
 */
public record DueCancel(int firm, int epoch, long step) {
  /** Writes a message of {@code type}, which has the epoch as its key and the step as its body. */
  public void writeMessage(LinkWriter writer, int type) {
    writer.beginMessage(type, firm, epoch, Long.BYTES).putWord(step);
  }
}
