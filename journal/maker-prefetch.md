# Old makers, wide prices and the horizon

## Problem

With a deep book, or a price that moves through a thin one, a round applied 12-20 steps instead of 35-45, and 5-10% of the rounds were lost. [The time budget](time-budget.md#the-round-on-its-worst-flows-f3b245cf) has the stages.
A round of such a flow has about 900 ns left for its steps, after its waits and its margin. So 100 ns before the commit are worth 6% of the goodput, and so is a smaller spread of that time.

The largest part of both was the takers. Each old maker was a cache miss that depended on the one before. The survivors of a wide book also missed their leaf, its newest node and its parent, one after another.

## Method

Builds took turns of 80-128 ms in the rig of `scripts/compare-rounds`, at 40M/s offered unless a rate is named. *Zen 3* is an idle virtual machine, and *Zen 5* one on which tests ran.
Two copies of one build differ by about 3% on the first, and by up to 8% on the second, so the smaller gains below are known only from the profile. Its figures are ns for each applied step.

The rig had kept the price still, so no earlier figure of it includes a drift. `wide_drift.toml` and `deep_old_targets.toml` are new. The rig needs 4 s of warm-up turns for each build to load 10M orders,
and my first figures for those flows were of a half-loaded book. They showed 4M/s where a whole run had 2.2M/s.

## Each change

| Change | Gain by itself | In the profile |
|---|---|---|
| A cursor leads the takers in their queue by 16 orders. It advances while the lanes' tails are loaded, and in both rounds of misses of the maintenance. | `old_targets` 1.07, `deep_old_targets` 1.02. BUSY at 2M/s fell from 28% to 23%, and from 46% to 28% (Zen 5). | The search for the next maker fell from 7.6 to 2.2. |
| Up to 31 cursors walk the next leaves side by side. | `wide_drift` 1.04 and 1.08 (Zen 3), and 1.14 (Zen 5). Lost rounds fell from 6.7% to 4.6%, and from 5.8% to 3.8%. | Takers fell from 60 to 26. |
| A horizon lies 1,024 leaves or orders deep, instead of 256 leaves, and its review skips the rest of a thin page. | `wide_drift` 1.12 and 1.20, `fast_drift` 1.11, `wide_prices` 0.97 (Zen 3) | The review fell from 17 to 7, and the eager links from 28 to 0. |
| In a wide trie, the maintenance's two rounds of misses include each survivor's leaf and that leaf's newest node. A cache of pages replaces the cache of leaves, and a plain descent the passes for uncached prices. | `deep_old_targets` 1.06; `wide_drift` none (Zen 5) | The promotion fell from 64 to 23, for 7 more in the listing. |
| In a wide trie, a far leaf's parent gets each change at once. | Within the noise | The flush fell from 34 to 6 with 10M orders, and from 21 to 6 in `wide_drift`. |
| A leaf splits above 16 orders, where it had split above 8 while pages were plentiful. | With 14: `wide_drift` 1.01 and 1.10, `wide_prices` 1.03 (Zen 3). A limit of 4 gave 0.87 for `wide_prices`. | |
| A target that is not in its bucket loads the next one, beside the other such targets. | Within the noise | The lookup of single targets fell from 4 to 1.5. |
| Only a commit without steps links the backlog early. Before, each batch of under 3 steps did. | BUSY at 2M/s with 10M orders: 34% to 28% (Zen 5). None on the other flows. | |
| [One pause no longer postpones the maintenance](bugs/maintenance-in-lumps-after-a-pause.md). | Within the noise | Stalls became planned cutoffs. |
| [A `fok` that exceeds its side reads no total](certain-kill.md). | `unfillable_fok` 1.5 (Zen 3) | |
| [The exchange of CPUs also starts when the round sheds](cpu-exchange.md#when-the-round-sheds). | 1.04-1.5 in whole runs | |

Fewer early links have a price. By my estimate, above about 1.5M/s a sequencer has too few idle commits to keep the backlog empty, where that limit was about 3M/s. Between those rates, the first far `fok` in a million orders is now BUSY once.

## What lost

| Option | Result |
|---|---|
| [Pooled nodes and a pipelined maintenance](pipelined-maintenance.md) | No better than the changes above |
| The buckets of a short batch loaded before the nursery's probe | 1.01; BUSY at 2M/s the same |
| A nursery of 8,192 orders | 0.99 for `old_targets`, 0.91 for the open (Zen 3) |
| Twice the maintenance in one run | 0.93 to 1.08 over six flows |
| A survivor's parent entry in the second round of misses, and a horizon that moves inward only by a factor of two | 0.85 to 1.15 in four comparisons; the promotion stayed at 23 |
| Loads on a mispredicted path, as a prefetch that does not block | In a C loop, 48 lines took as long as without it. A prefetch instruction hid two thirds of their time. |

## Wrong guesses

- **A count of the makers does not locate a cursor.** The first cursor counted the makers of lost rounds twice, so it ran ahead until its lines had left the cache again, and gained nothing. A rollback now clears the count.
  A test then showed the opposite error: a taker's last fill was not counted even if it removed its maker, so with equal quantities the takers overtook the cursor.
- **Neither addition for wide books was free in the open,** which first lost 5%. Its takers alternate between a few long queues, and each move back restarted all leaf cursors. Its best level is also thin, so the review
  skipped a whole page, and twice as many orders were near. The leaf cursors now need a wide trie, and a review reads 12 leaves before it skips. The open is then level at 40M/s, and has about one point more BUSY at 5M/s.
- **Takers passed the thin book's horizon only once in 3M steps,** and I took that for harmless. Each time makes the book eager for a million orders, so it was eager for half of the time or more.

## Checking

For 1,760 new seeds of `MixedFlow`, `33c849db` and the previous book had equal digests of all results, events and snapshots. An independent model tester compared it with release 0.6.0 in 1,700 runs of its own, and found no difference.
A trie counts as wide from twice its queue of dirty entries on, which is 64 leaves in a small book, so those flows include both modes. `MaintenanceTest` and `LazyLinkTest` fail if a cursor or a horizon loses its position.
