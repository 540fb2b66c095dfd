package dev.novara.protocol;

/** Request type codes, as stored in lanes and blocks. */
public final class OrderType {
  /**
   * A step that represents a request that failed validation. Its quantity holds the {@link
   * ResultCode}, its id a {@link RejectionTag}, and its other fields are zero. Clients cannot send
   * it.
   */
  public static final int MALFORMED = 0;

  public static final int LIMIT = 1;
  public static final int IOC = 2;
  public static final int MARKET = 3;
  public static final int FOK = 4;
  public static final int POST_ONLY = 5;
  public static final int CANCEL = 6;
  public static final int REDUCE = 7;
  public static final int REPLACE = 8;

  /** Removes every resting order of the firm. */
  public static final int MASS_CANCEL = 9;

  /** A mass cancel that the venue issues. It uses no client order id. Clients cannot send it. */
  public static final int DISCONNECT_CANCEL = 10;

  /** A change of the venue's rules: see {@link ControlKind}. Clients cannot send it. */
  public static final int CONTROL = 11;

  /**
   * A replace whose quantity is a signed change of what its target still has. It exists only in
   * lanes: the step is the {@link #REPLACE} with the sum, or a {@link #CANCEL} if nothing remains.
   */
  public static final int AMEND = 12;

  private OrderType() {}
}
