# A gateway's `--accept-data-loss` never expired, and was not stored

- **Found by:** independent model testers.
- **Symptom:** A gateway that had caught up with the option met a later gap, and discarded its sessions. Its next Logon erased that firm's unsent fill on a healthy gateway. On an idle venue, an accepted loss was forgotten at the next start.
- **Cause:** The option held for the life of the process, and for each restart by a service file. A new position was written only once a later step had been read.
- **Fix:** The option ends when the gateway has caught up. It then writes the new position, and the file `data-loss-accepted`, which makes further starts ignore the option until one lacks it.
- **Follow-up:** The first fix made that file durable before the cache, whose commits are flushed only every 5 s. After a kill or a power loss in between, the gateway ignored the option and lacked the position. A model tester found that. The cache is now flushed first.
- **Rejected:** An option that names the missing step would break the documented command, and one loss can have several gaps.
- **Cost:** To accept a second loss with no plain start in between, the operator deletes that file, which the log names.
- **Test:** `DataLossTest` and `DataLossOptionTest`.
