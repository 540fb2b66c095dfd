# `trades --directory` printed `?` for letters outside ASCII

- **Found by:** an independent model tester.
- **Symptom:** `Müller` became `M?ller`, so different accounts could become equal.
- **Cause:** The parallel output encoded its rows as ASCII. The output from a feed had the same fault in the POSIX locale, as under cron, because it used the encoding of `System.out`.
- **Fix:** Both write UTF-8. The manual states that FIX text is ISO 8859-1.
- **Cost:** None. A firm that sends UTF-8 sees each byte as one character, which loses nothing.
- **Test:** `TradeLabelsTest.everyRangeHasTheLabelsOfTheReports`.
