# A fill's log marker was dropped while the sequencer was stopped

- **Found by:** an independent model tester of the clients.
- **Symptom:** After a stop of 1.6 s, an old copy of the store was accepted, and repeated the fill.
- **Cause:** A marker had 100 attempts, 1 ms apart.
- **Fix:** It is repeated until it is applied, at intervals that double up to 100 ms. The limit kept markers from moving the lead, but they are no
  longer offered while another host leads.
- **Test:** `LogMarkerTest`. It fails with the fix taken out.
- **Reproduction:** It passes.
