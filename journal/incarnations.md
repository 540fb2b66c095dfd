# Incarnations, and what a restore keeps

## Problem

A restored cluster used epoch numbers again. With one old directory back in place, its higher epoch won, the other four truncated a final
trade, and `status` said HEALTHY. It was reproduced on real processes, with a directory from an earlier restore of the same backup. A restore also
made a revoked tail final, took a backup without its last segment, and undid key revocations.

## Options

These were compared by reasoning.

| Option | Result |
|---|---|
| `restore` draws a random id | Five hosts restore separately, so the operator must carry the id from the first to the others. |
| An id from the backup's content | Two restores of one backup get the same. |
| Epochs from the wall clock | Orders two restores, but safety then depends on clocks, and quick elections outrun them. |
| A new field in blocks, histories, feeds, finality records and state files | Six format changes for a value that the history can imply. |
| The next generation of epoch numbers, with the id of its first epoch | Chosen. No stored format changes, and clients compare epoch ids already. The price is a limit of 213 restores in one lineage. |

Incarnations have no order, so a sequencer follows the one that three replicas share. A replica with steps of another one refuses to join
instead of truncating, because its disk may be the only copy of lost trades. A formatted directory is the same case as a restored one: it
has never promised, which is credible only before the first election is won.

The client's undetected case needed no marker. A sequencer publishes an epoch before it admits a request, so the client reads the finality
records before it stores a result of an unknown epoch.

## Mistakes

The simulator found these, once it restored backups and returned old disks.

- The granters of a lost forced election must count for the previous generation, or the retry ignores their logs. Three restored
  replicas look the same, and a forced election adopted two old disks. The rule now holds for fewer than three logs.
- Such granters also counted for a disk of another restore of that generation. They must have its first epoch, or none.
- One old disk and two replicas without a first epoch were selected, although they can never elect, and a standby exited. That case now needs four.
- A forced election kept the first incarnation that had three members, although another then showed three holders of its first epoch.
- With one disk each of two restores, a forced election guessed. It now waits, and the operator empties the old disk first.
- An old disk whose log damage had cut was rebuilt, and kept a snapshot of the lost history as its book. Such a snapshot now makes it refuse.

A wiped replica has never promised either, so two planted bugs about empty replicas were now stopped by this second rule, and their
scenario proved nothing. They have a new one, in which the replica restarts after it has joined.

## Keys

A revocation after the backup exists only where the operator ran the command. A separate file would be missing on a replacement host,
so the record is in `public.keys`, which every host needs anyway. Step numbers go back in a restore, so the revocation's value carries
the least key step that is still unused. In a restored venue a replica also accepts a newer key than it knows, which revokes the older.

That still depended on the operator's copy: a replica host with an older `public.keys` accepted a revoked key, silently. No file can prove that it
is the newest, so a new incarnation now fails closed. The options were compared by reasoning.

| Option | Result |
|---|---|
| `restore` requires the operator's key directory | A copy from the day of `format` passes. A forced election and a host that is replaced later have no `restore`. |
| Each replica records the revocations that it applies | That record is lost with the hosts. |
| A restore revokes every key | It needs no judgement, but every firm needs a new key file during an outage. |
| Log the revocations again, and then a confirmation | No file to copy, but two new kinds of step and a new snapshot format. |
| A confirmation for the generation, written by `restore` | A file from one restore passes for a second restore of the same backup. |
| **`key confirm` merges the surviving records, and writes the incarnation's id to `public.keys`** | Chosen. The id is random and exists only after the first election, so no earlier copy has it. |

## Not done

A replica records finality one flush late, so a restore from a crashed replica can omit its last final block. It names those steps.
`backup` waits up to 3 s for that record.
