# The rule for repeated reports made a firm drop the outcome of a notice

- **Found by:** an independent model tester of this release's fixes.
- **Symptom:** After a reset, the `F` of a provisional notice had PossResend and the known ExecID of its `P`.
- **Cause:** The manual named the ExecID alone, which a notice shares with its outcome by design.
- **Fix:** The rule compares tag 7004 too, and covers the messages without an ExecID. The messages are unchanged, because programs match an outcome by
  that ExecID.
- **Test:** None: only the manual changed.
- **Reproduction:** It applies the earlier rule, and was not rerun.
