package dev.novara.audit.check;

/** The promises that docs/audit.md lists. */
public enum Promise {
  P1("exactly one first response"),
  P2("BUSY was never applied"),
  P3("final only with a flushed quorum; delays are announced"),
  P4("final steps are never lost or changed"),
  P5("one gapless order everywhere"),
  P6("each result and event ends as final or as revoked"),
  MATCHING("results follow the matching rules"),
  CALLBACKS("callbacks are complete, in order and repeated only after a crash"),
  POSITIONS("each firm's position and open orders equal the log's"),
  CONTROLS("the log has exactly the confirmed controls, and rate limits hold"),
  ANONYMITY("a firm's feed identifies no other firm"),
  DISCONNECT("cancel on disconnect"),
  RESTORE("a restore keeps the backup's final steps, and no client overlooks the lost ones"),
  FIX("each FIX firm's orders and executions, from its reports alone, equal the log's"),
  DROP_COPY("each drop copy has exactly its firm's final trades"),
  MEMBERS("a member change reaches every server, and the changed one serves"),
  RECOVERY("no process fails, and service resumes by itself");

  private final String description;

  Promise(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }
}
