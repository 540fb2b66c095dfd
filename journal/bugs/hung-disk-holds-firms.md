# A gateway with a hung disk kept its firms from every other gateway

- **Found by:** an independent model tester, who froze the file system of the cache.
- **Symptom:** Every Logon at the healthy gateway ended with `firm_in_use`, so the firm could not cancel its orders.
- **Cause:** Only the blocked session thread released a binding, while the shard's thread kept the link present.
- **Fix:** A watchdog counts 50 checks, 100 ms apart, without a cycle of a session thread. It then closes that thread's connections, refuses new ones, and has the shards close its bindings. The thread later sees a lost link.
- **Rejected:** To halt the process. That would end the binary sessions too, and a thread that waits for a frozen disk keeps the sockets open.
- **Cost:** One sleeping thread.
- **Test:** `SessionWatchdogTest` and `RelayFirmLinkTest`.
