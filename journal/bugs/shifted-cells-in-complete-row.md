# Open: a row with a thousands separator and an omitted cell is read with shifted values

- **Found by:** a model developer, by reading.
- **Symptom:** `1,limit,1,sell,101,1,500,` sells 1, not 1,500, if no other row is short.
- **Cause:** It has the bytes of a complete row with a number in an unused cell, which the format ignores.
- **Fix:** None. Refusing it would refuse files that the format permits.
- **Test:** `OrderFileTest.aThousandsSeparatorInTheOnlyShortRowIsRefused`, expected to fail.
- **Reproduction:** There is no script.
