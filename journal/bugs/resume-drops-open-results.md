# Open: a resume gives an earlier client's revoked results no callback

- **Found by:** a model reviewer of the promises.
- **Symptom:** A client with a resume step, and so each trading session, gets no `onRevoked` for them. They are only absent from the replay.
- **Cause:** A resume drops the open results of the state file, as the client guide says.
- **Fix:** Not attempted. It would send existing programs revocations that the guide rules out, and could not cover a lost state file.
- **Test:** `ClientStartTest.resumeReportsTheRevocationOfAnOpenResult`, expected to fail.
- **Reproduction:** There is no script.
