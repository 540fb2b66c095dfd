package dev.novara.protocol.feed;

/** Why a replica refused a request. The wire code is the position in this list. */
public enum FeedError {
  UNSUPPORTED_VERSION("the replica uses another feed version"),
  INVALID_REQUEST("an argument of the request is out of range"),
  FORBIDDEN("the key does not permit this request, as it covers other firms"),
  NOT_SYNCED("the replica has not caught up"),
  NOT_FINAL("the step is not final on this replica"),
  PRUNED("the step was pruned, and is not in the archive"),
  OVERLOADED("the replica has too many requests in progress"),
  STORAGE_FAILURE("the replica cannot read or change its files"),
  KEY_REVOKED("the key was revoked; ask the operator for its replacement"),
  NO_SUCH_FILL("the step did not fill that resting order"),
  KEYS_UNCONFIRMED(
      "after a restore, keys are refused until the operator has run `novara key confirm` and"
          + " copied its public.keys to this replica's host"),
  ARCHIVE_UNAVAILABLE(
      "the replica cannot read its archive; repeat once its file system is available");

  private final String description;

  FeedError(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  /** Returns whether the same request can succeed later. */
  public boolean isTemporary() {
    return this == NOT_SYNCED
        || this == NOT_FINAL
        || this == OVERLOADED
        || this == STORAGE_FAILURE
        || this == ARCHIVE_UNAVAILABLE
        || this == KEYS_UNCONFIRMED;
  }
}
