# A firm's share of the sequencer's time

## Problem

A long order stops all other requests until it ends. A firm that rested 100,000 sells and repeated a `fok` buy with self-trade
prevention made 99% of the other firms' requests BUSY.

## Options

| Option | Why not |
|---|---|
| Totals by firm, so that this check is short | Sweeps and mass cancels can be repeated too |
| Undo a firm's next long order | The attempt itself costs each round 16 units of work |
| Charge the lane | A gateway's lane has several firms |
| Answer the firm's orders BUSY for 50 times as long as its long order took | Chosen |

Penalties queue behind each other, so several firms together also take at most 2% of the time. The first 40 response bounds are
free, and cancels always pass. The penalty and the request rate share one table of permits, so the common check is a decrement.

`FirmGateTest` repeats the order against 5,000 resting ones on a manual clock, and the other firm stays under 5% BUSY. It was not
measured on a spinning cluster.
