# The C library omitted the fills of another host without an error

- **Found by:** An independent model tester.
- **Symptom:** The lead moved away and back. The library delivered fills of 1 and 2, and not that of 7 between them.
- **Cause:** It kept one cursor for each ring of its host, and never read the final history.
- **Fix:** It keeps an epoch and a step, as the Java client does, and follows the final history. A final step that no ring holds gives `NOVARA_EVENTS_LOST`, and `novara_set_event_step` continues after it. A deleted lane directory, which was silent too, gives `NOVARA_DIRECTORY_REPLACED`.
- **Cost:** Each poll loads every seat's finality record, and an empty one reads the clock. An epoch's events wait until its start is final.
- **Test:** `CLibraryTest.reportsTheStepsThatAnotherHostHasServed`, `deliversTheEpochsOfTwoSeatsInOrderWithoutTheirRevokedEvents` and `reportsADirectoryThatWasCreatedAgain`.
