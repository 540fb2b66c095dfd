# A killed `format` could not be repeated

- **Found by:** the model that maintains the operator's commands, by reading, and by an independent model tester of the operator's tools.
- **Symptom:** The repeat said `file exists`, `already holds a cluster's keys` or `is not empty`. `novara cluster` then started on the part that existed, and never became ready.
- **Cause:** Nothing told the files of a killed `format` from those of a cluster, and `public.keys` was not written atomically.
- **Fix:** The marker `format.partial` is in the key directory until the command is complete. With it, a repeat replaces private keys that have no `public.keys`, and adds the missing
  firms' keys and replica directories. A directory that is formatted and was never started counts as done.
- **Test:** `InterruptedFormatTest`. Its cases for a key and for one replica failed before the fix.
