# One disk's restore id made the other four replicas empty

- **Found by:** an independent model tester.
- **Symptom:** A directory of an interrupted restore took part in a second one under a sequencer of release 0.6.0. At the next election of this release, the other four stored the empty flag, and a failover before their catch-up needed the operator.
- **Cause:** That sequencer leaves the ids as they are. The later one sent the first holder's id, and a replica took any other id for another restore.
- **Fix:** A replica that has the sequencer's first epoch keeps its state, as the sequencer's own rule for members already had it, and stores the new id.
- **Cost:** None.
- **Model:** `model/restore.pml` with `MIXED_IDS` starts from the ids that such a sequencer leaves. It refutes the former rule, `EMPTY_HOLDERS`.
- **Test:** `IncarnationTest.anotherRestoreIdEmptiesNoReplicaThatHasTheFirstEpoch`, which fails without the fix.
