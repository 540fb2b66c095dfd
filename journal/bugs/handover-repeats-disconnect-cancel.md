# A handover repeated a cancel on disconnect

- **Found by:** an independent model tester of the core, from reading.
- **Symptom:** An epoch ended between the cancel and the control that ends the registration. The successor logged a second cancel, which requests could precede.
- **Cause:** Only the old sequencer knew that the control was due.
- **Fix:** A sequencer whose book's last step is such a cancel logs the control as its first step. That alone failed for a book that was loaded from a snapshot at the cancel, so a replica now
  defers such a snapshot until the next step. No format changed.
- **Cost:** One comparison in each duty cycle of the round thread. While the final log ends at a cancel, a requested snapshot waits.
- **Test:** `DisconnectScenarioTest.handoverDuringACancelDoesNotRepeatIt` and `DisconnectRebuildTest.bookThatIsLoadedAtACancelDoesNotRepeatIt`, both seen to fail before their fix. Not shown on real processes.
