# Commands exited with 0 although their output was lost

- **Found by:** an independent model tester that followed up leads from reading the code.
- **Symptom:** `tail`, `orders`, `book` and `controls` wrote nothing to `/dev/full`, and reported no error.
- **Cause:** A `PrintStream` only sets a flag, which few commands read.
- **Fix:** `Main` checks the flag after every command, and exits with 2. It prints nothing for a pipe that its reader has closed.
- **Test:** `FeedCommandsTest.commandsShowTheFinalStateOfARealCluster`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
