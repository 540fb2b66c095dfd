# A gateway that had just started closed its first Logon on a busy host

- **Found by:** one failure of `FixFaultTest` in CI, while the simulator's tests used every CPU.
- **Symptom:** The connection ended without a reply. On four CPUs at a load average of about 300, it did so in that test after a restart, and in a new cluster beside 16 busy loops. A full run under that load lost the first Logons of `NightlyPruneTest` and `TradeLabelsTest`.
- **Cause:** The gateway was ready before it had loaded TLS and QuickFIX/J. Its first Logon loaded 1,891 classes and parsed three dictionaries.
  That took 0.7 s of CPU time within the 10 s that a connection has to log on, and 1.4 s of the session thread, which the watchdog allows 5 s for a cycle.
  The tests' client spent the same 10 s on its own dictionary and TLS classes, which it loaded after it had connected. The log of the CI run is lost, so which timeout ended that Logon is unknown.
- **Fix:** Before it opens its FIX port, each gateway runs one handshake in memory and one session on a scratch cache. The first Logon then loads 158 classes.
  The tests' client prepares itself before it connects, and its failed Logon quotes the gateway's log.
- **Rejected:** Longer timeouts. The [same symptom](first-logon-closed-under-load.md) had returned once already, and the session thread's other firms wait for that work too.
- **Cost:** A gateway is ready later, by the time that its first Logon no longer takes. The binary port opens as early as before.
- **Test:** `FirstLogonTest.theFirstLogonLoadsNoDictionaryAndFewClasses`, which failed before the fix.
