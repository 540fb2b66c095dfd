# Which sequencer leads

## Problem

On two hosts, copying files caused three elections. The lead then stayed on the host without clients, and every request was BUSY.

## Options

| Option | Result |
|---|---|
| A longer timeout | It slows every real failover. |
| A timeout that adapts to the gaps between heartbeats | The first stall still causes an election, and stalls of 150 ms are rare. Not built. |
| A preferred host in the cluster file | Wrong as soon as the clients have moved. |
| Count the lanes whose client heartbeat changes | One idle client on the other host took the lead while a gateway restarted. The counts were then equal, so it never returned. |
| Count the lanes whose tail word moves, and then ask only whether a host has a client | Chosen. It needs nothing new from a client. |

A takeover on a host without clients serves nobody, and can revoke results. So such a standby waits ten timeouts, unless the active
sequencer has resigned or its connections have closed. A client that attaches ends the wait within a heartbeat interval, so the loss of a host costs the
clients nothing more. If clients run on both hosts, a long stall still causes an election; the lead then returns to the host with more senders.

Idle clients take the lead only from a host without clients, because a handover between hosts starts the timeouts of cancel on disconnect.
The count of senders changes often, and two sequencers of one directory sample it at different times. So a report names its directory,
and those two compare only their priorities.

A restarted sequencer left its predecessor's seat in the decision word, and its own heartbeat made that seat look active. Clients got
`DEADLINE`, which tells them to retry at once. It now releases the seat before its first heartbeat.

The same reports order the standbys. With fixed turns, a standby waited a quarter of the timeout for each dead sequencer before it, and a
sequencer that restarted into a cluster without a leader waited 3 s times its index.

## Mistakes

- After a resignation a sequencer stood back for ten timeouts, which is 10 s with sleeping threads. An order sent after a manual handover
  waited 11 s for the lead to return. The delay is now at most 2 s.
- A standby whose candidacy was refused kept its own epoch as the highest. It then watched itself instead of the active sequencer, and missed
  that one's exit.
- Two sequencers that started together each saw the other as not ready, and lost elections in lockstep. After a loss, the fixed turns apply.
