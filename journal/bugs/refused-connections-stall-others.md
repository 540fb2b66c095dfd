# A flood on refused connections stalled the other firms

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** Another firm's median latency rose to seconds.
- **Cause:** A refused connection got unlimited input permits, so its virtual thread parsed without ever yielding.
- **Fix:** It gets no further permit, and its input is discarded at 4 KiB in 10 ms. A firm has at most 8 connections.
- **Test:** `FirmTest.aRefusedConnectionGetsNoFurtherInputPermit`. It fails with the fix taken out.
- **Reproduction:** It passes, which proves little, since it depends on the load of the host.
