package dev.novara.simulator;

import org.jspecify.annotations.Nullable;

/** A broken promise, found by the simulator. */
public final class Violation extends Error {
  private static final long serialVersionUID = 1;

  /** The check that failed. */
  public enum Kind {
    /** P1: a request got no first response, or several. */
    RESPONSE_COUNT,
    /** P2: a request that was answered BUSY is in the final log. */
    BUSY_APPLIED,
    /** P3: a block became final before three replicas had flushed it in the current epoch. */
    FINAL_WITHOUT_QUORUM,
    /** P4: a final block was lost or changed. */
    FINAL_CHANGED,
    /** P5: a process saw steps, results or fills that differ from a replay of the final log. */
    DIVERGENCE,
    /** P6: a result did not end as exactly one of FINAL and REVOKED. */
    OUTCOME,
    /** A rule of cancel on disconnect is broken. */
    DISCONNECT,
    /** The cluster did not resume service, although it was healed or tolerates its faults. */
    NO_PROGRESS,
    /** Production code threw an exception that no injected fault explains. */
    EXCEPTION
  }

  private final Kind kind;

  Violation(Kind kind, String message) {
    this(kind, message, null);
  }

  Violation(Kind kind, String message, @Nullable Throwable cause) {
    super(kind + ": " + message, cause);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }
}
