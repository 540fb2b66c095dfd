# The restore id

## Problem

Two restores of one backup use the same generation, and only a first epoch named an incarnation. A disk without that epoch could belong to either, so the selector counted disks, and
[adopted an old epoch or waited](bugs/two-disks-of-an-earlier-restore.md).

## Options

| Option | Result |
|---|---|
| The operator carries one id to five hosts | Rejected by reasoning: a further step during an outage. |
| The first election copies one replica's id | The model refutes it (`COPY_ID`): one old disk imposes its id, and the other four are no members. |
| Each first election draws a new id | Rejected by reasoning: a delayed request of a second candidate replaces the id on two replicas, whose last copy then looks foreign. |
| Five ids of 64 bits | It needs a new metadata version, which release 0.6.0 could not open on the way back. |
| **Five entries of 12 bits in the unused candidate id, compared by majority** | Chosen. Two restores agree in three entries with a probability of about 1.5e-10. |

One equal entry does not suffice (`ANY_AGREEMENT`), because an unused directory of the first restore can take part in the second one's first election. A replica must also truncate before it stores
the new id (`STORE_ID_BEFORE_TRUNCATION`), or the old epoch returns under that id.

## Cost

Three messages have 8 more bytes. Two directories that granted an election of another restore now count as empty, so beside three restored ones they need the operator, as two older directories always did.

## What the id does not change

- The counts of disks remain for directories without an id, which release 0.6.0 writes. Without them, those would lose a last copy or adopt old steps.
- Four or five disks of the first restore are a cluster in which one replica was restored again, or none.
- A wiped disk, an unused directory and a reboot are two known losses and a possible third, for which every cluster waits. The forced election now needs no emptied replica.
- Clients and gateways do not see the id. The [wait of a verifier](bugs/second-restore-with-only-a-feed.md) and the [repeated OrderID](bugs/restore-repeats-exec-id.md) have fixes of their own.
