# A firm's label became a formula or a terminal command

- **Found by:** an independent model tester.
- **Symptom:** An Account such as `=HYPERLINK(...)` or `ESC [2K` went unchanged into the record of all firms' trades.
- **Cause:** The command only quoted separators.
- **Fix:** `CsvText` puts an apostrophe before a formula's first character, and writes a control character as its code in `‹›`. ISO 8859-1 lacks those brackets, so no other character needs an escape.
  Backslash escapes would have changed ordinary labels, and a rejection at the gateway would not have covered the labels that logs already hold.
- **Cost:** A label that starts with `-`, `+`, `=`, `@` or `'` gains a character.
- **Test:** `CsvTextTest` and `TradeLabelsTest.everyRangeHasTheLabelsOfTheReports`.
