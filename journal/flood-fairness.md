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

A flood is different: a few lanes cause the overload, and the third that short rounds cost is theirs alone. Every 10 ms, `LaneClassifier` compares the lanes' counts with the applied steps. A lane floods if it sends more than a quarter of those,
all lanes together send over 1.25 times as many, and the other lanes send something, but at most half. The rounds are then short, and the flooding lanes get what the others leave. It is the third row with another threshold. The decision word and the clients do not
change, so no new model was needed.

In `FloodTest`, one lane sends 50M/s on a manual clock beside seven lanes of 300,000/s. They had BUSY responses before, and have none now. A flood that is shorter than the 10 ms is not detected; there only the limit of
8 requests on each lane's part of the demand keeps the window open.

Within a lane that is above its share, cancels among the newest 64 requests are kept first, and the order never changes. Shedding by time does not look at the type, so in the open a cancel fares little better than an order.

## Quiet rounds

Call the deadline D, a round's time from its sweep to its commit L, and the time between two sweeps P. A request needs v to become visible. Then a lane is served for the fraction **(D - v - L) / P** of the time,
whatever the format. A second cutoff cannot change that, because a request that just misses a sweep waits for the next round in any case. Only a smaller L or P helps.

Short rounds pay the fixed cost twice in each D. But that cost is not the same for all rounds. A round of 7 requests on 9 lanes took 1.0 µs to its commit and 0.4 µs after it, and a full one 2.6 and 0.9 µs.
So rounds can alternate: a long one for all lanes, and a *quiet round* that sweeps only the quiet lanes. The long round keeps its cutoff before its own sweep, and the heavy lanes' window is the quiet round's duration.
Neither the decision word nor a client changes, since any cutoff is safe. So no new model was needed.

Variants took turns of 8-40 ms in one engine, at 40M/s offered. Equal variants differ by 1-2% in goodput. The ratios are to the first row in the same run, which applied 9.2-11.1M/s.

| Design, for the 9-11 lanes under about 300,000/s | Goodput ratio | Their BUSY |
|---|---|---|
| Shedding by time | 1 | 61-67% |
| The same, with those lanes first in each round | 0.97 | 64% |
| Rounds halfway to lossless, those lanes first | 0.69 | 27% |
| Lossless rounds, those lanes first | 0.56 | 8% |
| Quiet rounds with a reserve of 100 ns | 0.76 | 27-36% |
| With a reserve of 400-700 ns | 0.80 | 22-26% |
| With that, and a quiet round's cutoff 300 ns after its own sweep | 0.86 | 24% |

Quiet rounds halve the price of short rounds, but 14-20% of everybody's goodput still buys only 24%. It would also give a lane at 290,000/s about twice the steps of one at 310,000/s. **So those lanes are still shed by time.**
`LaneClassifier.STEPS_PER_QUIET_REQUEST` would have to be 4 instead of 100 to include them.

The cost is proportional to the quiet requests, if a round first checks whether any quiet tail has moved. An unchanged tail is in the cache, so the check is free. That protects the lane that matters most, a firm that sends little and has to cancel:

| 12 lanes of about 3,000/s beside the open | Goodput | Their BUSY |
|---|---|---|
| Shedding by time | 10.5M/s | 60% |
| Quiet rounds | 9.9-10.1M/s | 12-13% |

Lost rounds and freezes cause about half of those 12%. At first every idle lane was quiet at any load. That raised the BUSY share of `race.toml` from 24% to 54%, because all of its lanes are idle between two races.
Lanes are now quiet only after an interval of sustained overload.

With the book's [lazy links](lazy-links.md), the same load gave 24% against 59%, for 4% of the goodput. The likely cause is the book's maintenance, which follows every second or third long round and delays the quiet round by over 1 µs.
Running it after the quiet round instead was not tried.

I expected quiet rounds to replace the flood's short rounds too. They lost there, because the short rounds of a flood read few changed tails, and so have a small fixed cost themselves. Two lanes flood with about 15M/s each:

| Design | Others at 2M/s: goodput, their BUSY | Others at 5M/s |
|---|---|---|
| Shedding by time | 9.2M/s, 33% | 8.6M/s, 47% |
| Quiet rounds for all other lanes, after a shortened long round | 6.1M/s, 6% | 5.4M/s, 19% |
| Short rounds | 7.6M/s, 6% | 6.6M/s, 10% |
| With a reserve of 400 ns (kept) | 7.6M/s, 5% | 6.7M/s, 8% |
| With that, but equal shares instead of the flooding lanes last | 7.2M/s, 5% | 6.7M/s, 9% |
| With that, and quiet rounds after any that sheds by time | 7.5M/s, 5% | 6.5M/s, 14% |

The second row is the commit `215a6be8`. The first flood test compared the lanes with the planner's estimate for short rounds, and did not detect the flood beside 5M/s: 43% BUSY.

## What is fair in the open

Whole runs on an Intel host apply 6-7.5M/s, so an equal share of the 49 lanes is 120,000-150,000/s. The quietest lanes of the open send 220,000-300,000/s. Even an exact max-min division would therefore answer about half of their requests BUSY,
and 10% would take steps from lanes that get less. They got 58% at 30M/s offered, against 74% for all lanes.

A larger budget for quiet rounds could still serve the lanes below an equal share. With a Zipf exponent of 1.6, 10 lanes sent under 80,000/s. Variants took turns of 67 ms in one whole run at 27M/s offered. It had 13% steal time,
so both columns leave out the requests that freezes and the finality gate shed. The budget went to the quietest lanes first.

| Quiet lanes may send this part of what is applied | Applied, of all requests | BUSY of those 10 lanes |
|---|---|---|
| A hundredth (kept) | 19-20% | 52% |
| A thirtieth | 20% | 50% |
| A twelfth | 19% | 47% |
| A quarter | 18% | 33% |

A quiet round takes 1.55 µs there for 4 steps, half as long as a full round of 17. The last row gives up a tenth of the goodput and is still far from 10%, so the budget stays.

Cancels are 42% of the open, or 17M/s. That is over twice what is applied, so no order of selection can protect them there. In a flood, and in a burst on one lane, they do come first:

| Beside 2M/s, on the same host | BUSY of all | Of cancels | Of quiet lanes |
|---|---|---|---|
| Four lanes flood with 17M/s together | 66% | 24% | 11% |
| One lane floods | 37% | 20% | 13% |
| One lane floods for 2 ms of every 20, which `LaneClassifier` does not detect | 28% | 25% | 11% |
| The same with a [fixed cost of 4 steps](spare-capacity.md#the-fixed-cost-at-a-light-load) | 28% | 18% | 8% |

Four flooding lanes beside 5M/s cost the quiet lanes 25%, because the others are then over half of what is applied, and it does not count as a flood.
