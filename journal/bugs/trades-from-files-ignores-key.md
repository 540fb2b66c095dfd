# `trades --directory` ignored a firm's key, and printed its counterparties

- **Found by:** an independent model tester of the operator's tools, in 3 of 3 runs.
- **Symptom:** A statement that was made with `--key-of-firm` named the other firms and their order ids.
- **Cause:** Only a replica redacts, and the command read the files without looking at the option.
- **Fix:** It refuses `--key-of-firm` and `--lane` with `--directory`, at no cost.
- **Test:** `InspectAndExportTest.tradesFromFilesRefusesAKeyThatWouldHideOtherFirms`, which failed before the fix.
