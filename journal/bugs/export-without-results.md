# An export without its `result` column replayed to other events

- **Found by:** a model developer, from a lead that came from reading the code.
- **Symptom:** Not seen on processes. An order that the venue rejected as `book_full` would rest.
- **Cause:** A missing column read as empty, and only that column shows the rejections that depend on the size of the venue.
- **Fix:** Such a file is refused. Two tests whose exports lacked the column now have it.
- **Test:** `OrderFileTest.anExportWithoutItsResultsIsRefused`. Seen to fail without the fix.
- **Reproduction:** There is no script.
