# A blocked reader of standard error stopped the gateway

- **Finder:** an independent model tester.
- **Effect:** With a full pipe, one Logon blocked the thread of all FIX sessions. A failed agent thread of any server also blocked before its halt, so the process kept running without it.
- **Cause:** Only consensus events were logged asynchronously. Every other logger wrote on the caller's thread.
- **Fix:** A server replaces `System.err` by a bounded buffer with one writer thread (`StandardError`). Each exit drains it for at most a second. JVM warnings use `-Xlog:async`.
  **Rejected:** `AsyncEventLog` at each call site misses libraries and later call sites. An asynchronous log handler misses direct prints and uncaught exceptions. `O_NONBLOCK` would also affect the processes that share the open file description.
  **Cost:** SIGKILL loses the lines that are still buffered.
- **Of the same kind:** `novara metrics` read requests on a pool of ten threads, so ten incomplete requests blocked every scrape. Each request now has a virtual thread. A scrape also resolved the host of every process that was not running here. It now uses the last result, and refreshes it in the background; a single lookup at the start would keep a failure for ever.
- **Tests:** `StandardErrorTest`, `AsyncOutputStreamTest` and `MetricsBlockingTest`.
