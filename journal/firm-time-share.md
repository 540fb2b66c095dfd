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

## Charging work, not time

Wall time made a stall the firm's fault: a mass cancel of 17 orders during an 8 ms stall gave 390 ms of BUSY. The queue of penalties made
one firm wait 224 ms for another's. A firm is now charged 1.25 µs for each unit of work, for at most 500 ms.

| Way to keep several firms from taking the venue | Why not |
|---|---|
| None | 50 firms at 2% each take all of it |
| Multiply each penalty by the count of penalized firms | When 20 firms cancel 10,000 orders each at once, the last waits 240 ms for the others |
| A debt, multiplied by the count of debtors, that counts only at the firm's next long order | Chosen |

The cap alone would let 300 firms each repeat a `fok` check of 100,000 orders twice a second. That order is the only long one that removes
nothing, so it stays BUSY for the uncapped penalty. All other long orders together are limited by the book's capacity. `FirmGateTest` has
32 firms repeat it on a manual clock. [A spinning run](isolation-while-spinning.md) had one such firm.
