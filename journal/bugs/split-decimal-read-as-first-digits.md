# `replay` read an unquoted `1,500.0` as 1

- **Found by:** a model developer, by reading the [check for shifted cells](shifted-cells-in-complete-row.md).
- **Symptom:** `1,limit,1,sell,101,1,500.0,` sold 1, if no other row was short. So did `+1,500` and `1,500.25`.
- **Cause:** The pattern of a split number had no sign and no fraction, although a cell may have both.
- **Fix:** It has both. A fraction other than zeros counts only in a known column, because other columns often hold decimals. An unused `0.0`, as a data frame writes it, counts as 0.
- **Test:** Five more rows of `OrderFileTest.aThousandsSeparatorInTheOnlyShortRowIsRefused` failed before the fix.
