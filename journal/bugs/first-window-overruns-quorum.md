# An epoch's first window overran a slow quorum

**Found by** the model of finality admission.

**Cause.** An epoch began with a guessed window of 34,952 steps, and an unused window returned to that size.

**Fix.** It begins with 2,097 steps, and grows with the measured rate times the greatest tail age until a decrease has helped. An unused window rises only to the first size.
Each cell has the on-time steps in millions a second, and the late share, in the first 100 ms at 40M/s offered.

| Capacity, delay | Before | 2,097 steps alone | 16 steps alone | Kept |
|---|---|---|---|---|
| 0.05M/s, 2 ms | none final | 0.01, 86% | 0.04, 0 | 0.01, 86% |
| 0.3M/s, 2 ms | 0, 100% | 0.29, 0 | 0.25, 0 | 0.29, 0 |
| 1M/s, 2 ms | 0.62, 35% | 0.96, 0 | 0.77, 0 | 0.95, 0 |
| 100M/s, 1 ms | 39.2, 0 | 37.5, 0 | 34.9, 0 | 38.2, 0 |
| 100M/s, 3.5 ms | 19.0, 0 | 1.4, 0 | 0.04, 0 | 16.3, 0 |
| 100M/s, 6 ms | 4.2, 0 | 0.25, 0 | 0.00, 0 | 0.72, 0 |

The last row is the cost. Growth with 75% of the bound failed: at 7 ms of delay the window never grew, and the goodput stayed at 0.18M/s.

**What remains.** A quorum that cannot finalize about 7 kB within the bound still makes the first steps late.

**Test.** `FinalityAdmissionTest.theFirstBurstOfAnEpochDoesNotOverrunASlowQuorum`. The column "Before" shows its failure in the same model.
