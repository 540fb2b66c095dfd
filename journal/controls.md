# Controls, limits and cancel on disconnect

## Problem

Trials of 0.1.0 with default settings showed four faults. One firm could fill the book, so that all others got `book_full`. One
request with id 2^63-1 locked a firm out with its orders live. A market sell of 2^31-1 traded down to price 1. Cancel on
disconnect was a bit in the lane directory, so a reboot, or `novara order` on the same lane, dropped it. An operator could not
halt the venue or stop a firm.

Each of these changes results, so each became a step in the log. Nothing here was chosen for speed, and nothing was timed. The
options below were weighed by their failure cases, and only the chosen ones were built, unless a row says otherwise.

## Sharing the book

| Option | Outcome |
|---|---|
| A fixed quota of capacity / firms | 3,333 orders by default, where the deepest firm of a skewed flow holds a large part of the book. |
| Count each firm's unused reserve exactly | Needs a sum that changes with every add and removal. |
| Above a threshold, only firms below their share may add | Chosen. One comparison with a constant decides nearly every order. |

The first draft checked only orders that do not trade, as `book_full` does. That leaks: a firm trades with a small firm's order and
rests its remainder in the freed record, until it holds the whole book. So the rule also rejects a `limit` that would trade.

An old cluster gets the rule as a logged step at its first start, so its old steps replay as they did.

## The price band

| Option | Outcome |
|---|---|
| Only an absolute range | A new cluster file cannot know the prices. Kept as `min_price` and `max_price`. |
| Both sides of a band around the last trade | One wrong first trade, or a move without trades, rejects every order until an operator acts. |
| Only around the best opposite price | Has no state, but a market sell into a lone bid at 1 trades there. No fixed range is then safe to skip the check. |
| The aggressive side only, around the last trade or the best opposite price | Chosen. Quotes are never rejected. Market orders get the last trade alone, since a firm can always name a price instead. |

## The path of a command

A lane belongs to a firm, and may be held by its program, so commands do not use one. A sequencer has no listening port. The
replicas already authenticate the operator and know the sequencers, so they forward the request, and each forwards its own copy.

The sequencer discards copies by request id within an epoch. Exactly once across epochs would need the ids in the book's
snapshot; every control can be repeated without harm, so they are not there. One ordering fault remained on paper: a client that
takes an old epoch's response after it has resent to the new one returns early, and its `halt` can then follow its next `resume`. The
client therefore accepts only the response of the last epoch that it sent to.

Initial limits are requested by the round thread. From the replication thread they would race with the first order.

The simulator's operator draws commands under all faults. Its check finds both planted bugs: an answer before finality, and a copy
that is applied twice.

## Cancel on disconnect

The log holds each firm's timeout. A firm is connected only while the lane's record names it, so another program's heartbeat does
not count.

| Question | Choice | Rejected |
|---|---|---|
| An order that is final before its registration | The client is `RECOVERING` until the registration is final, and `open` waits for it. | Logging it within a millisecond: a host that fails in between leaves the order without it. |
| When does it end? | With the cancel, if no client names the firm, or on request. | Never: a firm that stops using it would lose its orders at each failover. |
| A stalled client that resumes | Stays registered. | Ending it with every cancel reopens the first gap. |
| One bit or two for a firm | Two, which moved the event rings by 512 bytes. | One bit and a special timeout was built first. It cannot end one firm's registration and keep another's, which a gateway needs. |
