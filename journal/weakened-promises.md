# Promises that 0.6.0 had weakened

An independent model reviewer compared the manual of 0.6.0 with that of 0.4.0, and listed 26 promises that had become weaker, and 24 contradictions.
Each promise was either restored, or kept for the reason below. The contradictions were resolved by a fix, or by correcting the statement that said too much.

## Restored

| Promise | How |
|---|---|
| The fills of another program's orders are reported over FIX. | They follow the next Logon, up to [a limit](../README.md#fix-gateway). |
| A backlog of gateway records or an open does not starve other firms. | [Admission follows the appliers](applier-lag.md), and a request's slack stops while it waits for its records. |
| Cancel on disconnect survives a failover, refused Logons and a snapshot load. | [The decision is kept](bugs/due-cancel-forgotten.md) outside the sequencer. The remaining cases are known issues. |
| Two damaged replicas and a power loss need no override. | A damaged replica records where its log ended. |
| An earlier restore's steps do not come back. | [Each restore has an id](restore-id.md). |
| A truncated lane file does not abort the only sequencer. | Its guard repairs the file. Without a guard, or on a full tmpfs, that is a known issue. |
| A remote client gets the logged result of a malformed request. | The replay has those rejections. A lane client's resume without a state file still omits them, because they name no order. |
| A `TradingSession` waits for unavailable replicas, and a block that is damaged in memory ends its replica. | The behaviour had not changed. The manual states both again. |

## Kept, with the reason

| The weaker statement | Why the stronger one cannot hold |
|---|---|
| After a power loss of all hosts, all five replicas must start. `--accept-data-loss` waits for five too. | No disk can show that it is current, so [four can lose a final step](bugs/two-rollbacks-lose-final-step.md). |
| FIX has no early result, and sends nothing without a quorum. | A message that leaves before it is final could not be resent by another gateway with the same sequence number. |
| A reset repeats unconfirmed reports, and some repeated ClOrdIDs are ambiguous after it. | The gateway cannot know what the firm has received. The alternative was to discard reports. |
| A long step makes other firms wait. | Their results depend on it. |
| Each further detachment of a lane doubles its delay. | Otherwise one user could make the other lanes BUSY every few seconds. |
| Orders can be canceled just after a Logon has turned that off. | The log [cannot show](bugs/unconfirmed-logon-drops-disconnect-cancel.md) whether the reply has left. |
| `key revoke` confirms only the replicas that answer. | A replica that is cut off cannot learn anything. It serves only the steps that it already has. |
| Queries need three synced replicas. | One replica cannot know that its state is current. |
| A zeroed last second of a log goes unnoticed. | The files equal those of an earlier crash. |
| A handover can revoke without a quorum, and a blocked process exits with 1. | The old leader cannot make its steps final, and a thread in a hung system call cannot be stopped in order. |
| A gateway rebuilds its cache instead of exiting. | That is the better behaviour. |
| `verify` needs `members` after a change of keys, and accepts retired keys. | Old certificates must stay valid. |
| A replica needs more memory, a lane holds 256 requests, and order handles are gone. | These are costs of measured gains in speed, and have upgrade steps. |
| Upgrades from 0.5.0 need a feed and a relink, and a pin overrides the clients. | The lane format changed, and a pin is the operator's explicit choice. |
| The applier answers book queries itself, and many subscribers get their messages in batches. | Only that thread has the book. No reader can stop it. |
