# Drafts that are not in the product

These commits are in the history, but their changes are not in the tree, because none has passed the whole test suite. Each row
starts from `994d2d25`. To continue one, apply its commits in order with `git cherry-pick`; a merge would change nothing. Delete
a row when its work is in the product.

| Commits | Subject | What remains, besides the linter and the whole suite |
|---|---|---|
| `263b9ee6` `4abfdc0c` | Stored files of 0.4.0 and 0.5.0, and a faster `bin/test` | The fixtures must precede each change of a format below. |
| `f9d993b8` | Private replica directories, key confirmations that name an epoch, and a refusal to restore as root | Keys themselves are not bound to the incarnation, and confirmations of 0.5.0 keep their weakness. A restore as root is not refused if root owns the key directory. The forced election's runbook needs a logged step before `key confirm`. No test was seen to fail first. |
| `fd5cddfc` `3298a9e0` | FIX statuses of resent orders, and confirmations of reports | Its changed assertions need a review. |
| `78a7abfb` `3abc1d55` `8b965322` `4829915e` | Revocations that are reported on a resume | It needs a review. |
| `0f386cda` | A price band that moves by at most one band in 5 s: controls 14 and 15, and book snapshot version 4 | The interval follows the monotonic clock instead of logged time. The audit and the simulator do not check it. An upgrade logs one more step, which the new fixtures' tests must expect. No test was seen to fail first. |
| `097dc26e` `fcf24beb` | Servers that wait for neither a log's reader nor a slow scrape; then a disk's write unit | The first commit fails the linter in the tests of cli. The second has never been compiled, adds a group version that needs fuzzing, and does not cover a unit that two files share. |

## Lane grants

There is no draft of grants as steps in the log. These findings come from reading only.

- `lane revoke` succeeds after a removal of shared memory because `LaneCommand.mapsReplacedFile` returns false without a counters
  file, and `LaneGrants.checkControlFiles` refuses only if the lane's request file exists. That fix needs no new format.
- `lane grant` checks only the grant files. Unlike `firm add`, it does not check whether another user can write the lane.
- `GatewayCommand` reads only its own host's grant files.
- Logged grants will change `RemoteGrantsTest`, `LaneOwnershipTest` and `laneRevokeFromABackupRevokesAKeyThatWasIssuedForAnotherUser`.
