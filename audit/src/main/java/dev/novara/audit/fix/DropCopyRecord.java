package dev.novara.audit.fix;

import java.util.List;

/** The drop copy sessions of one firm, in order. */
public record DropCopyRecord(int firm, List<Session> sessions) {
  /**
   * One connection whose Logon was confirmed.
   *
   * @param requestedStep is 0 if the Logon asked for the next step
   * @param messages has every message, from the Logon's reply on
   */
  public record Session(long requestedStep, List<FixMessage> messages) {}
}
