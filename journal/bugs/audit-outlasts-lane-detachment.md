# A long audit with lane damage failed on a correct sequencer

- **Found by:** reading, and then `--seed 110 --faults TRUNCATE_LANE,WRITE_GARBAGE --duration-s 160`.
- **Symptom:** After about 56 truncations the audit waited 30 s for a repair in vain, and then crashed on the empty file.
- **Cause:** A sequencer doubles the quiet time with each detachment of a lane. The fourth lasts 40 s.
- **Fix:** The audit stops damaging the lane once a sequencer process has seen 30 truncations, until that process restarts.
  `DamageLimit`'s longer waits therefore do not occur in an audit.
- **Test:** That seed passes with `--duration-s 60` and 75 faults. It had failed at its 44th.
