# A `fok` that exceeds its side

## Problem

One request in ten of `unfillable_fok` is a `fok` that reaches every level. Each took 1.3-2.7 µs before its response, so 8-13% of the rounds were lost, and the venue applied 1.3-2.2M/s of 5M/s.
Its verdict is obvious, but whether it is PENDING depends on the count of nonempty ranges, and old logs must replay the same. That count needed exact totals: links, the subtraction of tombstones, a flush, and about 90 reads.

## Options

| Option | Result |
|---|---|
| Faster loops over the totals, and leaves that pass their changes on at once | 0.86-0.92, in a build with other overhead. The reads fell only from 41 to 35 ns a step, because they miss the caches. |
| A bound on the count from the prices alone | Not built. The first two pages alone could have 22 units, where the mean check has 10.8 and the limit is 16. One stub quote would also defeat it. |
| A logged rule by which every far `fok` is PENDING | Not built. A PENDING step ends its round, and charges its firm. |
| **Upper bounds from the pages' occupancy** | 1.49 at 40M/s and 1.51 at 5M/s in the rig, on an idle Zen 3. Lost rounds fell from 8.2% to 2.7%, and BUSY at 2M/s from 22% to 11%. |

## Choice

Each side keeps the quantity of all its leaves, tombstones included. If that and the few unqueued orders are less than the order's quantity, the verdict is KILL. The occupancy masks then give an upper bound of the nonempty ranges,
and each unqueued order may add one. If even that bound is within the budget, the exact check would have answered ACCEPTED. Otherwise the exact check runs, as it does for the 1-2% of these orders that are PENDING.

A far `fok` that the side could fill, but not within its price, still takes the exact check. Such orders also still make the book link each batch, which costs more than the check itself now does.

`CertainKillTest` compares two books, one of which has a large order beyond the price, while the count of ranges rises through the limit. It fails if the bound omits either the count or the quantity of the unqueued orders.
