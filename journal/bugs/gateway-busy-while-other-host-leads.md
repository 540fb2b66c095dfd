# A gateway answered `busy` while another host led

- **Found by:** a failed audit of two hosts, and reading.
- **Symptom:** Every request gets `busy` while its host has no sequencer, or at least as many lanes send on the other host. Logons and fills continue.
- **Cause:** A sequencer's only input of requests is the shared memory of its host, and one sequencer leads.
- **Why no fix is possible without a feature:** With senders on two hosts, any choice of the leader leaves one host without it. Serving both needs a network transport of requests
  and responses, with its own authentication, lane ownership across hosts and recovery. It was not built. The answer is true: the request was not applied.
- **Fix:** Release 0.6.0 added that transport, and [FIX uses it](../fix-in-the-log.md). The test that was expected to fail was removed with the gateway's lane.
