# Behind a translated address, the gateway logged no marker

- **Found by:** an independent model tester of the clients.
- **Symptom:** An old copy of the store was accepted.
- **Cause:** The fix for [restored copies](restored-gateway-repeats-fill.md) logs markers only while this host leads, and took a sequencer whose
  address is on no local interface for remote.
- **Fix:** If no sequencer is recognized as local, all with the gateway's lane directory count as local. With equal paths on two such hosts, a request
  from before a restart is then answered only when the lead returns.
- **Test:** `LeaderLocationTest`. It fails with the fix taken out.
- **Reproduction:** It passes.
