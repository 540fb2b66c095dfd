# `--accept-data-loss` had no effect on a safe quorum that could not read a block

- **Found by:** an independent model tester of the [former end](damaged-replicas-count-as-wiped.md).
- **Symptom:** Two damaged replicas were covered by a log with an unreadable block. Each sequencer won, found no source for that block and resigned, also with the option.
- **Cause:** An election was forced only without a safe quorum. The former end had made this quorum safe.
- **Fix:** Once every holder has refused a block of an adopted log, the sequencer logs that. With the option and all five replicas, its next election is forced.
- **Cost:** None.
- **Test:** `RollbackTest.theOverrideAppliesToASafeQuorumThatCannotReadABlock`, which fails without the fix.
