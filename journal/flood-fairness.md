# Who pays for an overload

## Problem

The cutoff sheds by time, on all lanes alike. At 40M/s offered, lanes that sent under 300,000 requests/s got 50-66% BUSY. The aim was 10%.

A request that just misses a sweep is committed by the next round. To lose none, one period and one round must fit in about 4 µs, so a round may take half of that. Its fixed cost is
about 1.5 µs, so few steps are left.

## Options

`scripts/compare-rounds`, one run of 25 turns for each variant, on a shared 32-vCPU virtual machine. The quiet lanes are the 9 of 49 that send under 300,000 requests/s at 40M/s.

| Design | Applied at 40M/s | Quiet lanes' BUSY | Applied at 10M/s | Quiet lanes' BUSY |
|---|---|---|---|---|
| Shedding by time | 11.1M/s | 65% | 8.3M/s | 15% |
| Short rounds of at least 10 steps, an equal share for each lane in each round | 5.7M/s | 66% | 6.3M/s | 24% |
| The same, with the lanes first that sent under 350,000/s in the last 10 ms | 7.2M/s | 23% | 7.1M/s | 14% |
| The same, with at least 16 steps | 7.7M/s | 19% | 7.5M/s | 13% |

- **Equal shares gain nothing.** A short round has 12 steps for about 35 lanes with requests. Even an exact equal share of 12M/s is 245,000/s, which is less than these lanes send.
- **A second cutoff for quiet lanes** was rejected without a build. One compare-and-set decides both, and a guard must act on the older one. That is the cutoff that loses nothing, so the deadline and the rounds are those of the rows above.
- **A second sweep of the quiet lanes in each round** adds two rounds of misses and a second batch, about 700 ns. By calculation it applies less than the short rounds.

## Decision

In the open, 40 of 49 lanes are above an equal share. Protecting the other 9 costs everyone a third of the goodput, still misses 10%, and at 10M/s raises BUSY from 17% to 25%. So an overload on many lanes is still shed by time, and
**the aim is not met for the open.**

A flood is different: a few lanes cause the overload, and the third that short rounds cost is theirs alone. Every 10 ms, `FloodDetector` compares the lanes' counts with what short rounds can apply. A lane floods if it sends more than half of that,
all lanes together send over 1.5 times that, and the other lanes send something, but at most half. The rounds are then short, and the flooding lanes get what the others leave. It is the third row with another threshold. The decision word and the clients do not
change, so no new model was needed.

In `FloodTest`, one lane sends 50M/s on a manual clock beside seven lanes of 300,000/s. They had BUSY responses before, and have none now. A flood has not been measured on real CPUs. One that is shorter than the 10 ms is not detected; there only the limit of
8 requests on each lane's part of the demand keeps the window open.

Within a lane that is above its share, cancels among the newest 64 requests are kept first, and the order never changes. Shedding by time does not look at the type, so in the open a cancel fares little better than an order.
