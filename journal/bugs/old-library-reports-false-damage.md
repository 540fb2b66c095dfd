# Open: the 0.4.0 library reports damage for requests that the present one left unanswered

- **Found by:** a model developer of the slot checksums, by reading.
- **Symptom:** After a downgrade on the same state file, `poll` throws that the request file was damaged. The message's remedy, to open the client again with a feed, gives the right responses.
- **Cause:** The released library takes a response's checksum flag for a part of its result code.
- **Reproduction:** With three unanswered orders, the first client of 0.4.0 threw, and the second got each response and its finality once.
- **Attempt:** The round wrote responses without a checksum, and that library then read them. But ten cases of `ChangedSlotTest` failed, because a stray store gave a wrong response again.
  That library takes all of the step word for the step, so moving only the flag is not enough. The error is the smaller harm.
- **No server can fix it:** A BUSY request gets no store from any server, and keeps the present library's own mark of "no response". On real processes, the 0.4.0 library reported damage for one such request.
  Without that mark, a zeroed response would read as BUSY again.
- **Rejected:** A new version of the state file would replace the error with a refusal, but for every file. One `novara order` would then lock a firm's older program out of its lane.
- **Test:** `ChangedSlotTest.libraryOfRelease4CanReadAResponseThatThisOneLeftInTheLane`, expected to fail.
