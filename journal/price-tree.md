# A burst trie of prices

## Problem

With nearly every order at its own price, each order created and later freed two hashed trie nodes. The book alone took
150-240 ns a step, and the cluster kept a quarter of the open's goodput.

## Options

| Option | Why not |
|---|---|
| Direct pages for a window around the spread | Moving the window is unbounded work |
| Far orders unsorted until the price comes near | The first order that reaches them must sort them all |
| Totals repaired when a `fok` asks | The repair grows with the book, so such an order would always lose its round |
| A burst trie: a leaf queues up to 24 orders of several prices, and then becomes a page of 64 entries | Chosen |

Only the last was built. It has exact totals at each height, so a `fok` counts the same units of work as before, and old logs
split their long orders at the same points. Splits and merges run at a commit, change no result and need no undo.

## Figures

The book alone, by id, in ns a step, each beside `644154a` on one machine:

| Version | The open's flow | Mean spread of 5 million ticks |
|---|---|---|
| `644154a` | 32-37 | 146-242 |
| A descent through five entries for each change | 40-47 | 63-93 |
| With a cache of the bottom pages | 38-39 | |
| With 32-byte orders, handles and the firms' links in their own array | 40-41 | 76-90 |

## What it cost

Dense prices became slower by a tenth to a fifth. The commit hashes each id again, and the links are one more cache line. The
worst case needs 80 bytes of pages for each order of capacity, so a book of 16 million orders takes 1,826 MiB instead of 1,575.
