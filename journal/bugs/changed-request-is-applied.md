# A request that changed in its slot was applied as changed

**Found by** reading, and reproduced by an independent model tester of the known limits, on 4f839d1.

**How it showed.** Another mapping of the lane stored 5000 into the quantity of an unread bid of 5. The bid was accepted, and 5000 rested.

**Cause.** The sequencer checked only the timestamp and the tag.

**Fix.** The request has a checksum of 26 bits over all words that matter, which `RoundBuffer` verifies on the very values that it copies. A request that
does not match is not applied, so its BUSY is true. The timestamp is covered too, or a later one could get a request applied after its BUSY.

The first version had the opt-in bit in the checksum's own word. An independent model tester of this fix cleared it with one store of 32 bytes, and the changed order
was applied. The bit is now in the tail word, and `ChangedSlotTest.requestWhoseChecksumIsOverwrittenTooIsNotApplied` failed before that. That reproduction passed on 25be79c.

**Cost.** See `changed-slot-gives-wrong-response.md`.

**Test.** `ChangedSlotTest.changedRequestIsNotApplied`, whose five cases failed before the fix. The reproduction passed on 90f9340.
Two tests change slots on purpose, and were adapted with their assertions intact: `HandleTest` stores only the handle's 32 bits, and `LaneFuzzer`'s faulty lane omits the checksum in three of four changes.
