# The example market maker repeated a rejected quote without end

- **Found by:** a model developer, by reading; a test on real processes confirmed it.
- **Symptom:** Under a limit that rejects its asks, it had not placed its five bids after two minutes.
- **Cause:** It always sent the first missing quote, as soon as the last request had ended.
- **Fix:** A quote that did not rest is sent again only after a second, because a halt or a limit can end. The later quotes are sent meanwhile.
- **Test:** `ClientProgramsTest.marketMakerContinuesAfterARejectedQuote`, which failed before the fix.
