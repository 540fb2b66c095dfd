package dev.novara.gateway.store;

/** The tables of a firm's {@link Store}. Their codes are in the log, and are below 128. */
public enum Table {
  COUNTER(3),
  /** The sent messages of an imported store before version 5. */
  SENT_MESSAGE(4),
  UNSENT_MESSAGE(5),
  OPEN_ORDER(6),
  PENDING_REQUEST(7),
  HISTORY(8),
  HISTORY_RING(9),
  /** The open notices of an imported store. */
  PROVISIONAL_NOTICE(10),
  /** The tick size of an imported store of version 3 or 4. */
  TICK_SIZE(11),
  RETAINED_MESSAGE(13),
  FIRM_TICK_SIZES(14),
  /** A resting order that another program has entered. */
  FOREIGN_ORDER(17),
  /** A step that precedes the firm's import, and that the imported store had not reported. */
  IMPORTED_STEP(18);

  private final int code;

  Table(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }
}
