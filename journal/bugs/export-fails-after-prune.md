# A complete export exited with 2 if a prune ran meanwhile

**Found by** an independent model tester of the offline reads, on 25be79c. The check for a lost end had introduced it.

**How it showed.** `export` of a running replica printed every row, and then failed to open a segment.

**Cause.** It looked for a lost end after its output, by which time a prune had archived the segments.

**Fix.** It checks before the output, and reports afterwards. It costs nothing.

**Test.** `InspectAndExportTest.exportSucceedsIfAPruneMovesTheSegmentsDuringItsLastRow`, which failed before the fix.

The reproduction passed on 7f7f4d3.
