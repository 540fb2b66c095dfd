# Rounds of the member list

## Problem

Independent model testers made two firms get FINAL for different steps with one number, in two ways. A list with a later operator key could take a replacement back, and two lists with one version passed for one list.
Wrong clocks also broke the keys of firms, and reads and backups counted a replaced replica.

The invariants are now these:

1. No process adopts a list that lowers a server id, an entry or the version.
2. Commands and files compare lists by their bytes.
3. No clock orders lists or keys of different rounds.

## The order of versions

| Option | Result |
|---|---|
| A time with a random offset | Rejected. It makes equal versions rare, but a slow clock still lets a lost attempt win over its repetition. |
| A hash of the list in the handshake | Rejected. It changes the handshake and the sequencers' reports, and orders nothing. |
| A counter above the versions that a quorum has | Rejected alone. An attempt that reached one replica has the same counter as its repetition. Spin refutes it as `SKIP_ROUND_QUORUM`. |
| **A round that a quorum stores before the change is sent** | Chosen. The command already published a list first, to check that servers can adopt one. The format stays, so release 0.6.0 adopts these lists. |

A change stays in the command's memory until a server returns it. A failed command that reached no server therefore has no later effect.

**A wrong guess:** the first design let a later operator key win with a lower version, if it took no entry back. 300 seeds of the simulation passed. Spin then showed in 26 steps that this erases a round, so that a repetition can lose. The variant stays as `LATER_KEY_LOWERS_VERSION`.

## Key steps

| Option | Result |
|---|---|
| Each version above the highest key step in the log | Rejected. It needs a query for each firm and lane, and no replica answers those after a power loss, when a replacement can be necessary. |
| **A key step lies in the round of the last key of the operator or a replica** | Chosen. It exceeds that key's version, and is below the round's lists and every later round, whatever the clocks show. At first it was above those lists, which [broke a return to 0.6.0](bugs/rollback-rotation-breaks-firm-key.md). |

There are about a million rounds, and a command uses one unless it merges.

## Quorums of queries

| Option | Result |
|---|---|
| Count no replica whose handshake shows a lower version than another's | Rejected. A replaced replica can have a later round without its replacement, and an open connection shows only its first version. |
| **Each status names the five server ids, as each vote does** | Chosen. `ReplicaIdTable` decides for the sequencer and for clients, and a status grows by 40 bytes. |

## Checks

A first version of `MemberSimulationTest` ran on the former code, with 40 seeds of 200 steps. In 8 a replica lowered a server id, and in 2 a command ended although no quorum had its change.
The model has 1,673,542 states with three commands. A search with four was stopped after 40 s.

## Limits

- A thief of the operator's key can give one replica an entry that no later list has. That replica must then be replaced. Before, a rotation overrode the entry, by the rule that lost final steps.
- Two rotations of the operator's key that each reach a server still exclude each other.
- A change that reached only an unreachable server takes effect when a later command finds it there.
- A subscription uses one replica, so it has no quorum that could show a replacement.
- A key that release 0.6.0 adds to a list with rounds has that list's version. If this release then issues a key from it, a second return to 0.6.0 and a rotation there break the issued key.
- `key replace` of release 0.6.0 writes a time, so after a rotation by this release it selects the secrets from before that rotation. `MemberListTest.retiredKeyDerivesNoKeyThatTheEarlierReleaseIssuesAfterARollback` is expected to fail.
  That release's code is fixed, so the remedy would be versions that are times until `upgrade finish`. By reasoning, that brings back the [lost final step](bugs/equal-list-versions-lose-final-step.md) and the [theft that does not end](bugs/fast-clock-keeps-old-issuing-secret.md) for every such cluster, and not only after a rollback.
