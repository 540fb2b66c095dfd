package dev.novara.gateway.session;

/** The user-defined FIX tags. A firm that sends none of them receives none. */
public final class Tags {
  static final int FIRST_USER_DEFINED = 5000;

  /** In a Logon, Y or N. */
  public static final int CANCEL_ON_DISCONNECT = 7001;

  /** In a Logon, Y or N. */
  public static final int PROVISIONAL_RESULTS = 7002;

  /** In a new order or a replacement, Y or N. */
  public static final int SELF_TRADE_PREVENTION = 7003;

  /** In a notice: P for provisional, F for final, or R for revoked. */
  public static final int FINALITY = 7004;

  /** In a notice: the ExecType of the result. */
  public static final int RESULT_EXEC_TYPE = 7005;

  /** In a Logon, Y or N. */
  public static final int VENUE_STATUS = 7006;

  /** In the Logon of a drop copy: the step of its first trade, or 0 for the next one. */
  public static final int FIRST_STEP = 7007;

  private Tags() {}
}
