# A moved gateway could answer `busy` for an order that was applied later

- **Found by:** a model, by reading.
- **Symptom:** It needs a pending order, a move to a host that does not lead, and an active sequencer that is paused or cut off all that time and is not replaced.
- **Cause:** The gateway took the replicas' flushed steps for all steps of that sequencer, which can still send more.
- **Fix:** It uses them only if a majority receives that sequencer's heartbeats, and otherwise waits. A sequencer whose encoder stalls sends heartbeats for the settle time,
  so the gateway also waits for that time and two election timeouts after its start. Cost: such an order has no answer until then, nor while no sequencer runs.
- **Test:** `LeaderLocationTest.aRemoteSequencerThatIsSilentDecidesNoRequest` and `heartbeatsDecideNoRequestWhileTheEncoderMayBeStalled`. Each fails without its part of the fix.
- **Reproduction:** There is none.
