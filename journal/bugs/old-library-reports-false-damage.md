# Open: the 0.4.0 library reports damage for requests that the present one left unanswered

- **Found by:** a model developer of the slot checksums, by reading.
- **Symptom:** After a downgrade on the same state file, `poll` throws that the request file was damaged. The message's remedy, to open the client again with a feed, gives the right responses.
- **Cause:** The released library takes a response's checksum flag for a part of its result code.
- **Rejected:** A new version of the state file would replace the error with a refusal, but for every file. One `novara order` would then lock a firm's older program out of its lane.
- **Test:** `ChangedSlotTest.libraryOfRelease4CanReadAResponseThatThisOneLeftInTheLane`, expected to fail.
