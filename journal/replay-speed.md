# Streaming and speed of `replay`

## Problem

`replay --offline` held the file and all its steps on the heap, and sized its book for every row that could rest. 20M rows
took 4.4 GiB and 40 s. The goal was 5M rows a second in constant memory, with the same output.

Two behaviours had to stay: an invalid row prints no events, and a pipe is a valid input.

## Steps

Each row adds to the one before. The input is `scripts/generate-orders 20000000` (645 MB), the time is that of the whole
command, and every version printed the same SHA-256. The host was shared and heavily loaded, and the book was replaced
along the way, so the times show the order of each gain and no more.

| Change | Seconds | Memory |
|---|---|---|
| Jackson CSV, regular expressions and `BigInteger` for each cell | 39.5 | 4.4 GiB |
| FastCSV with a reused row, steps in a temporary file, a growing book, bytes instead of strings | 9.8-13.6 | 160 MB |
| Parse and format in parallel | 6.3-6.5 | 480 MB, and growing |
| A heap of its own, and larger batches of lines | 5.6-6.4 | 270 MB |
| The new book | 4.9-6.2 | 270 MB |
| The book runs while the file is read | 4.1-4.9 | 290 MB |
| 6 workers instead of 23 | 4.1-4.2 | 290 MB |

The book's thread now limits it, at about 140 ns a row, most of it cache misses on cancels of random orders.

## Back to one thread

The parallel form had 1,847 lines for a command that is not on the serving path, and 1.5M rows a second are enough. It now
parses the whole file, and then runs the book. The chunks, the executor, the batches of lines and the deferred output are gone.
The file of steps stays, because an invalid row must print nothing and a pipe cannot be read twice.

The input is the same, the host was again shared and busy, and the versions ran alternately, three times each.

| Version | Seconds | CPU seconds | Memory |
|---|---|---|---|
| Parallel | 4.4-11.4 | 17-18.8 | 270 MB |
| One thread, a `String` for each cell, a `StringBuilder` for the output (to a file) | 13.3-16.7 | | 160 MB |
| Cells in one reused array | 12.1-13.8 | 13.9-14.7 | 160 MB |
| Cached keyword spellings, and digits written straight to bytes. Chosen. | 9.9-12.3 | 12.2-15.3 | 165 MB |

Strings were expected to be fast enough, and missed the goal. FastCSV's strict parser is faster than the relaxed one, but
refuses a space before an opening quote, and a stream cannot be searched for quotes in advance.

## Decisions

- **Chunks of the parallel form were split at line ends by assumption.** Counting quotes to find row ends fails on a stray quote in an unquoted
  cell. Instead, a chunk that ends within a quoted cell has its last row parsed again with the next chunk.
- **The book grows by starting again.** A book four times as large repeats the earlier steps without output. That needs
  nothing of the book's internals, and repeats little unless the book keeps growing.
- **Steps go to a temporary file.** Reading the CSV twice would rule out pipes and double the largest cost.
- **An export's `book_full`, `invalid_firm` and `duplicate_id` are copied**, not derived. Options for the venue's capacity
  and firm count would give wrong trades to whoever omits them.

## Wrong guesses

- One thread was expected to reach the goal. Parsing alone took about 300 ns a row.
- Short-lived chunks were expected to cost no memory. Those in flight overflowed the survivor space, and the serial
  collector expanded the old generation instead of collecting it. `conf/jvm/replay.options` caps the heap.
- More workers were slower, and used half as much CPU time again. `-XX:-TieredCompilation` and `-XX:+ClipInlining`
  changed nothing beyond the noise.
