# A lane's file stayed truncated for up to 43 minutes

- **Found by:** reading, and then the audit with `--seed 110 --faults TRUNCATE_LANE,WRITE_GARBAGE --duration-s 160`.
- **Symptom:** After about 56 truncations the audit waited 30 s for a repair in vain, and then crashed on the empty file.
- **Cause:** [The limit on repairs](slow-damage-stalls-rounds.md) doubles the quiet time with each detachment, and a sequencer restored a detached lane's files only at its end. The fourth lasts 40 s.
- **Fix:** A sequencer restores the sizes after at most 20 s, and attaches the lane after the quiet time as before. It maps no page for that, so no round stalls.
- **Cost:** That write restarts the quiet time, so a long detachment lasts 20 s more. From the fourth detachment on, the audit's truncations meet a detached lane, and each takes 20 s.
- **Failed attempt:** e6dde51 stopped the audit's damage after 30 truncations. That made a fault test's workload smaller, and is reverted.
- **Rejected:** A quiet time of at most 20 s. It would let a lane stall the rounds 73,000 times a day instead of 800.
- **What remains:** The audit allows 90 s for the lane to return at its end. A sixth detachment by one process lasts longer; it needs a pause of 80 s in the damage, and no restart of that sequencer.
- **Test:** `LaneFileRestorerTest`, seen to fail before the fix. The original audit passes that seed with `--duration-s 60`: 75 faults and 111 truncations. It had failed at its 44th fault.
