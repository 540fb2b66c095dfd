# A forced election made a revoked order final

- **Finder:** an independent model tester who followed leads from reading the code.
- **Effect:** An order that was reported REVOKED appeared in the trade record.
- **Cause:** The whole highest log was adopted, although the lost disks can have held a later epoch.
- **Fix:** The remaining disks cannot decide this. `ForcedLogSelector` finds the last block that any replica records as final. If steps follow it, the sequencer names them and exits before any promise, until `--keep-through-step` selects the end of a block. `restore` has the same rule.
- **Test:** `ForcedElectionTest`. It fails with the fix reverted.
- **Reproduction:** Holds with a copy that repeats the start with `--keep-through-step`, since the first start now exits.
