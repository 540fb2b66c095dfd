# A second standby disturbed the first one's election

- **Found by:** `PlacementScenarioTest.theThirdSequencerTakesOverAfterASecondKill`, after other changes had shifted its timing.
- **Symptom:** After the leader's exit, two standbys were candidates within 65 µs of each other, twice in a row. No sequencer served for an election timeout.
- **Cause:** Standbys take turns after the owner of the highest epoch. One replica's status with the first standby's new epoch made the second standby the next in turn, while the other four still showed their pre-votes.
- **Fix:** A standby that waits for its turn and learns of a higher epoch waits a further quarter of the election timeout. That changes only when it is a candidate, and no rule of safety.
- **Cost:** If that rival fails at once too, the takeover is up to 12 ms later.
- **Test:** The one above.
