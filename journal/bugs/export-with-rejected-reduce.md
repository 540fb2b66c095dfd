# One rejected `reduce` made every later export impossible to replay

- **Found by:** independent model testers of the core and of the operator's tools.
- **Symptom:** After a `reduce` with `keep_quantity` and a quantity other than 0, `replay` of the export exited with 2.
- **Cause:** The check for order files also applied to exports. It read a negative or oversized quantity as 0, so such a row changed a day flag, in an order file too.
  Likewise, a control with a negative operand was refused, and the rejection of a control that `replay` substitutes was omitted.
- **Fix:** An export's row reaches the book with its logged quantity, and an order file needs exactly 0. A control may have any operands, and its `invalid_quantity` is taken from the `result` column.
- **Test:** `ExportBoundaryValuesTest` logs every request type with all flags, and every control kind, with boundary values. It and `OrderFileTest.anOptionThatTheTypeDoesNotTakeIsRefused` failed before the fix. The symptom is gone on real processes.
