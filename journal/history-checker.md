# The independent history checker on 0.5.0

A model tester wrote a recorder and checker for 0.4.0. It fails on 0.5.0, which changed four of its rules on purpose. A developer adapted a copy:

| Change | Adapted rule |
|---|---|
| Sequence numbers skip multiples of 2^36 | The counts are consecutive. A skip needs a move or a reboot with a killed or resuming client, and each callback has its request's whole number. |
| The completion of a `close` names firm 65535 | No lane gets it. |
| A resume revokes what the last client left open | Each lost entry from the resume step on is revoked, in order. |
| `open` publishes heartbeats for up to 2 s, and a cut-off sequencer counts no silence | A silence ends when `open` begins, and omits the intervals of over 100 ms in which a cut let no step be logged. The cancel must lie inside it. |

With the old rule, one run had six reports of a missing cancel on disconnect. Each was a wait of 2 s inside `open`.

Ten runs of 40 s with the adapted rules had no violation. All used sleeping threads on a contended host. Nine had two lane directories, and five had partitions as their main fault;
the others had kills, reboots, pauses and interrupted elections. The checker reported all 13 planted errors in one run. In another it reported 12, because that run had too few revocations to plant the last in.

An earlier run found a [step time before its request](bugs/step-time-precedes-its-request.md). The first eight runs preceded that fix and counted such times separately; they had none.

An independent model reviewer found two of the adapted rules weaker than they need to be. A permitted skip of sequence numbers never expires, so an illegal one later in the run passes. And any cut that overlaps
an interval without a step excuses all of it, which can hide a missing cancel on disconnect. The runs above were not repeated with stricter rules.
