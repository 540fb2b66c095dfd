# A restarted sequencer waited for a snapshot that never came

- **Found by:** an independent model tester with slow snapshot reads, and a measurement in which all five appliers lagged.
- **Symptom:** No `can take over` within 200 s in the first case. In the second, no progress for 12-20 s, and a kill of the leader meanwhile gave an outage of 5.3 s.
- **Cause:** Two waits stood before the first byte. The replica verified the whole file, and kept that result only while the snapshot was among its newest three. And it delayed its answer until
  it had a snapshot of the blocks that were final at the request. Each repeated request moved that target ahead of a lagging applier.

| Option | Result |
|---|---|
| Do not move the target while a request is open | A prototype. It ends the livelock, but the sequencer is still idle until the applier has caught up. |
| Keep a verified file open | It needs a rule for how long, and the first verification still takes as long as the transfer. |
| Answer at once, and verify while sending | Chosen. The last chunk was already withheld after a wrong checksum. A file that fails is verified before each later use, so the next request gets an older one. |

A new snapshot is now only an optimization. It is taken at the applier's own position, and only if the applier is well ahead of both the newest snapshot and the requester. The request names a block and not a step,
so the read thread makes that decision from the block that it has just read. A sequencer needs twice the lag for each further snapshot, so it cannot load them in a row for ever.

- **Cost:** A sequencer can load two snapshots, the old and the new one, where it loaded one.
- **Tests:** `SnapshotMisreadTest.transferBeginsWithoutAVerification` and `standbyGetsAnOlderSnapshotAfterATransferOfADamagedOne`, `SnapshotRefresherTest` and `FetchServerTest`.
- **Reproduction:** The script with slow reads now gets `can take over`.

## The restart afterwards

One restart at 5M/s with 100,000 orders, in seconds from the command: the agents run at 0.85, the first snapshot loads at 1.00 and a newer one at 1.16, and it can take over at 1.63. Earlier runs at higher rates had taken 3.4-4.3 s.
No stage of the first second exceeds 0.2 s. The last half second is a replay with cold code. The warm-up ends at 4.9 s, as it is bound by the compiler, so a sequencer that takes over before then is not at full speed.
