package dev.novara.gateway.orders;

/** What the times in a request show about it and the firm's last sequence reset. */
public enum RequestOrigin {
  /** Its OrigSendingTime precedes the reset. */
  SENT_BEFORE_RESET,

  /** Only its TransactTime does. */
  CREATED_BEFORE_RESET,

  /** It can be a new request, even if it has PossResend. */
  MAYBE_AFTER_RESET
}
