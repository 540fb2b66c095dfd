# A feed reader stayed behind a slow link

- **Found by:** a model developer, who checked the fix for slow replicas on real processes.
- **Symptom:** Through a proxy of 130 KB/s, a reader of 100,000 steps stayed on its replica for over 50 s, although four others were healthy.
- **Cause:** The rate was checked only at a FINALITY. The replica had written its backlog into the link's buffers at once, with almost none between the records.
- **Fix:** Each RECORDS message of a backlog checks it too.
- **Test:** `SlowLinkTest`.
- **Reproduction:** With the fix, the reader moved and was complete after 12 s. The test fails with the fix removed.
