# The tick size in the log

A drop copy reported prices that were 100 times too high, because the tick size of an order was inferred from its id. The size is now a control step, `set_tick_size`.

## Who logs it

| Option | Result |
|---|---|
| A command of the operator, or the sequencer from its cluster file | An operator who edits the file and restarts the gateways, as documented, would change nothing. |
| A gateway record at each bind | It needs no new control, but a venue with only binary clients would then need the cache and the archive. Two gateways could still trade in different sizes. |
| The sequencer, when a gateway connects | In a rolling restart, FIX orders that the old gateway has read in the old size would enter the book after the step. |
| **The sequencer, before a fence, once no connected gateway has the logged size** | No FIX session spans a change, so the gateway never converts between sizes. A venue without gateway sessions logs nothing. |

## Which size an order has

| Option | Result |
|---|---|
| That of the trade's step | An order that rests across a change would be reported as filled beyond its limit. |
| Cancel every order at a change | A typing error in the file would empty the book. |
| Refuse a change while orders rest | Both sides of a trade would always have one price, but a single lane client's order would block the change. |
| A size in each order of the book | It would widen the order record and the trade event, on the round's path. |
| **That of the step that entered it** | At a change, the book records the last id of each firm with resting orders. A firm's ids increase until `reset_ids`, which is recorded too. |

The table is part of the snapshot, so a drop copy needs neither the cache nor the archive for it. A change adds 20 bytes for each firm with resting orders, and scans 4,096 counts in its round.

A log of protocol version 1 has no such step. Its orders are priced as release 0.6.0 priced them, by the ranges of ids that FIX sessions have stored.
