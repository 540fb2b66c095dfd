# The member list

## Problem

A model tester who acted as an operator of 0.5.0 found that no server's or operator's key could be replaced, even after a theft, and that one replica's new address took 11 restarts.
The runbook for a lost host began with "make sure that it cannot start again", which nobody can do for a host that is only unreachable.

## Where the list lives

It is outside the log, because a process needs keys and addresses before it can read the log, and a restore must not bring a stolen key back. The five replica indexes stay, so a replacement is the existing case of a lost disk, plus an old process that may still run.

The options below were compared by reasoning and in Spin. None is on the serving path, which gains one volatile read in each poll and for each frame at a replica.

## Keeping the old replica out

| Option | Result |
|---|---|
| A replica refuses every peer with an older list | The first design, rejected. It must close its open connection to the sequencer, which starts an election and can revoke results. |
| The list travels in the connection, and the sequencer verifies it before the next frame | Rejected. A signature check and about 80 key agreements in cold code would stall the replication thread for an election timeout or more. |
| **Each replica names the five server ids before any later vote, and the sequencer drops a replica whose own id is lower** | Chosen. It needs no cryptography, because the replicas are trusted not to lie. The list itself follows on a background thread. |

`model/election.pml` got a sixth process for this. With `REPLACEMENT` it passes 3 epochs of 1 block (5.3M states) and 2 epochs of 2 blocks (8.1M). It refutes a start after only two confirmations, and replicas that do not name the ids.
The base model's count of states is unchanged.

Writing the model showed two holes in the first plan:

- A replica can confirm the list, and then lose it with its disk. The sequencer therefore refuses an unsynced replica that lacks an id.
- The command could count that confirmation together with two later ones. It therefore asks twice, as an election does.

**Not checked in Spin:** the first of those needs a wipe and four epochs, or two blocks in each of three. A search of another planted variant with 3 epochs and 2 blocks was stopped after 18 minutes at 4.8 GB. `ReplacementTest` has that case on the production code,
and all its three tests fail if the sequencer ignores the ids.

## Two commands at once

"One content for each version" leaves five replicas split between two contents, and resolving that is another consensus protocol. Instead, the entries of one member are totally ordered, and a process adopts only a list that takes no entry back.
Two lists can then be incomparable, but each command first merges what the replicas have. Versions were first times, and a later operator key always won. Both lost final steps, and [rounds](member-list-rounds.md) replaced them.

## The keys of firms

A firm's key derives from the pair keys of the operator and each replica, so a new key of either would break every firm.

| Option | Result |
|---|---|
| Keep those five secrets for ever | Rejected. The thief of any old replica key could read every feed at its successor, for ever. |
| New secrets at once | Rejected. Each replacement would need a new file at every firm before the next one. |
| The secrets in the list, encrypted for each holder | Rejected. A merge across a rotation of the operator's key would have to encrypt them again with a retired key. |
| **The secret that was current at the key's key step** | Chosen. Key steps and versions have one order, so old keys keep working, and `key replace` moves a firm to the new secret. |

## Spreading the list

A timer in every process was rejected, because a sequencer would allocate for ever. The handshake carries the version, and a server sends a notice of 20 bytes when its list changes. Only a client that sees another version opens an exchange.
A cluster that never changes a member therefore opens no further connection. The exchange has no handshake, since a peer with an old list may have no valid key.

**Found in the trial below:** a firm's one-shot query ended before its exchange, so that host never stored the list. With three new keys, `novara certificate` would have failed for ever. A failed query now waits for the exchange and is repeated, and so does `close` wait.

A thread inherits its creator's CPUs and priority, so the pinned threads hand these tasks to a launcher that starts with the process.

## Adding and removing

An epoch's owner was computed from the count of sequencers, which an addition changes. Safety never depended on it (`SHARED_EPOCH` in Spin), but a standby could have watched the wrong process, and taken over when that one was down.
A schedule of counts in the list was rejected, because a restore can return to epochs before its entries. Owners now come from the sequencers' reports, the count grows with the first report of a new index, and a guard names its sequencer by the seat.

A removed server keeps its table. Deleting it would renumber the later servers, and change the seats of its lane directory under running clients.

## Trial

The runbooks were followed once on 11 network namespaces, each with its own key directory and cluster file. Release 0.5.0 had formatted the cluster, whose threads slept, on an overloaded machine.

| Step | Result |
|---|---|
| `member replace` before `public.keys` was copied | Refused, with that advice |
| Replica 2's link cut, and its replacement on another host | Healthy. When the link returned, the old process got the list and stopped. |
| A firm's `book` with release 0.5.0, its old addresses and its old key | Answered |
| A rotation of replica 0's key, and the move of sequencer 1 with its guard | Healthy, with no other restart |
| `bench` at 500 requests/s during those steps | 164,921 requests, all final, none revoked |
| Afterwards, without load: `member add`, `handover --to`, `member remove`, and a rotation of the operator's key | Healthy. The first certificate still verified. |

A spinning cluster on one host, with the default election timeout of 50 ms, was tried once under `bench` at 500,000 requests/s. `rotate-key` of a replica took 5.2 s, that of the leader 4.5 s, and `replace` of a replica 3.3 s.
All 9,744,076 applied requests became final, the latest after 23 ms. The only election was the leader's handover.

### Gateways

Their runbooks were followed later, on `b5364f78`, with one namespace for each host and a `RemoteClient` that sent about 190 orders a second.

| Step | Result |
|---|---|
| Gateway 1's link cut, `member replace` with a new host, and the files that the command named | **The gateway refused to start.** The command and the runbook had omitted the passwords and the certificate. |
| The same with those files, and a restart of gateway 0 with the new cluster file | **The client could trade at no gateway,** although `status` said HEALTHY. Gateway 0 had issued its certificate again to add the new host, and the client trusted only the former one. |
| A certificate of its own for the new host, without that restart | Healthy. When the old gateway's link returned, it stopped. |
| `member add gateway` in the same way, and `member remove` | Healthy. OpenSSL verified all three gateways against one file with the three certificates. Of the 53,056 orders through the addition, none was revoked. The removal ran without load. |

A gateway now adds only its own host to a generated certificate, and the runbook gives a new host a certificate of its own.
A generated authority that signs for each host would spare the firms that step. It was rejected, because each gateway would hold a key that can certify any name to the firms, and existing certificates cannot become authorities.

Firms do not learn a new address from the cluster. The binary protocol could take a new message for it, but FIX could not, and the firm needs the new certificate anyway.

## Limits

- A cluster of 0.5.0 has no verification key of the operator. Its X25519 key could sign, but that needs curve code that no library of ours offers. `public.keys` must be copied once instead.
- Retired keys verify certificates of any step. A thief could backdate a statement, so a time limit would add little.
