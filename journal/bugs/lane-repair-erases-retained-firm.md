# The repair of a lane's event file ended a retained firm's heartbeats

- **Found by:** an independent model tester of the core.
- **Symptom:** After a hole was punched into the event file, the venue canceled the orders of a firm that a polling client had named with `retainCancelOnDisconnect`.
- **Cause:** The client rewrote an erased session record only for firms with a request.
- **Fix:** Before each heartbeat, it names each retained firm that the record lacks.
- **Cost:** One read per retained firm and heartbeat.
- **Test:** `LaneClientTest.retainedFirmKeepsItsOrdersAfterItsSessionRecordIsErased`, which fails without the fix.
- **Reproduction:** With the fix, the firm kept its order on real processes.
