# Protocol versions and the pinned leader

## Problem

Every upgrade so far stopped the whole cluster. A replication message of any other schema version closed its connection, and nothing told a new release when it may write a new format.
The mechanism has to be in the older of two releases, so it had to be built before a second version exists.

## Options

None of these is on the serving path, so they were compared by reasoning.

| Option | Result |
|---|---|
| A version for each format, agreed on each connection | Rejected. A block that two new processes agree on is later read by an old one, from a disk. |
| The leader starts a new version as soon as all servers report it | Rejected. The last restart of an upgrade would end the way back, before the operator has seen the new release under load. |
| The version in the cluster file | Rejected. Matching rules must change at the same step on every book. |
| **One number, raised by a control step that the operator sends** | Chosen. Snapshots store it, so each reader of the log meets it. |

The check is in `VenueControls`, because replicas, standbys, `export` and `restore` all apply steps through it. A check in the handshake alone misses an old replica that restarts on its own disk.

**A hazard of that choice:** the warm-up, the property tests and `replay` send controls with random operands, and one with a high version would stop every book. The step therefore needs a marker of 64 bits, without which it is rejected.
The active sequencer also ignores a request for a version that it lacks.

The handshake carries each side's range, so that releases that are too far apart fail at once with a clear message. It still accepts the old hello, because firms' feed programs of 0.5.0 send it.
A sequencer listens on no port, so its version is in its report.

## The pin

`handover --to` must keep the lead where the placement rules would not leave it. A logged step was rejected: a standby decides about an election before it has applied the log's tail, and a restore would bring an old pin back.
A flag in the chosen sequencer alone was rejected too, because two flags remain after a missed message. The pin is instead a number that starts with the epoch, and every report repeats the highest one. It affects only timing.

The active sequencer hands over once the target's own report shows the new pin. Otherwise a third sequencer with more clients could rank itself first in the election.

## Tests

`RollingUpgradeTest` compiles a second build with one more version. Under load it restarts all replicas and sequencers, takes one replica back, sees `upgrade finish` refuse, and finishes.
An old build then stops on the logged step, and on a snapshot. No result is revoked. That build changes no format, so `MessageTest` checks separately that appended fields are skipped. `LeaderPlacementTest` and `HandoverCommandTest` cover the pin.

The runbook was also followed once in nine network namespaces with two gateways, on `b5364f78` and a copy with one more version, while a `RemoteClient` traded. It restarted all eleven servers, and took one replica back and forward again.
`upgrade finish` refused twice and named the outdated servers, and then succeeded. All 42,164 applied orders became final, and one request got BUSY.
