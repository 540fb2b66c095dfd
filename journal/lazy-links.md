# Lazy links

## Problem

The [generational book](generational-book.md) took half of the round thread's time, and its profile was flat. Each new order was linked into a price queue, a total and its firm's list before
its response, and unlinked after it. On the open, seven of eight orders die in the nursery, and only one in nine trades. So most of these links were never read.

## Design

| Part | Design | Reason |
|---|---|---|
| Record and node | A record of 16 bytes has the key, the quantity, the firm and the flags. The links, the rank and the leaf are in a parallel node of 24 bytes. | A bucket is one line instead of three, and an order that dies unlinked never touches its node. |
| Horizon | Each side has a rank about 512 orders behind its best. Only orders within it are queued before a taker. | Queues of one price stay in time order, because a horizon moves back only while nothing is unlinked. |
| Backlog | All other links wait for the promotion, or for a step that needs them. | The nursery is in time order, so linking it from its oldest record keeps both the queues and the firms' lists sorted. The matching rules did not have to change. |
| Removal log | A cancel or a fill only clears the quantity and logs it. | A rollback only adds quantities back. The relinking of makers is gone, and so is the skipping of later steps' orders. |
| Maintenance | Unlinking and promotion run once for up to 128 steps. | They share one round of misses, and the mispredicted ends of seven loops. |

A step that needs the backlog may follow uncommitted cancels of unlinked orders. Skipping those would leave them unlinked after a rollback, so the book reverts the log, links, and replays the log.
