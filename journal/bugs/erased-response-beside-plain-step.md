# A stray store of 0 and a plain number into a slot turned an applied order into BUSY

- **Found by:** a model developer of the fix in `changed-slot-gives-wrong-response.md`, by reading.
- **Symptom:** With the response word 0 and any step word but a checksummed one, the client reported BUSY for a filled order.
- **Cause:** That is what a lost round leaves of a request without a checksum, and `SlotChecker` accepted it for every request.
- **Fix:** It accepts a response of 0 only for requests that an earlier library left in the lane, which the tail word shows, or after a response without a checksum.
- **Cost:** A round that stalls for a whole lap of the ring, while a client with checksums replaces one without, gives a damage error instead of BUSY. So can a lost round
  of a 0.4.0 sequencer before the client's first result, which the upgrade order excludes.
- **Test:** `ChangedSlotTest.erasedResponseBesideAnyStepWordIsNotBusy`, whose six cases failed before the fix. Two tests that imitate a client without checksums now clear the tail word's flag before the reading client attaches.
- **Reproduction:** There was no script.
