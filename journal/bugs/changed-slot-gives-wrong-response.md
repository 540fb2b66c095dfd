# One stray store turned an applied order into BUSY

**Found by** reading, and reproduced by an independent model tester of the known limits, on 4f839d1.

**How it showed.** A store of 0 into the response word of a filled order gave BUSY. A store into the detail word changed its traded quantity.

**Cause.** An empty response beside a written step was also the state after a lost round, and nothing covered the detail.

**Fix.** A client opts in to `SlotChecksum` with a bit of the tail word, so the lane format keeps its version and existing clients keep working.

- The step word is XORed with 22 bits of a hash of the response, the detail and the step. A changed word decodes as an impossible step, and `poll` throws.
  Narrowing the step to make room was rejected, because that would be one more truncated count.
- "No response" is a word with the tag, not 0, and a lost round restores it. A marker that the sequencer stores before each response was rejected: a round
  that stalls for a lap of the ring would still leave the state of an erased response, and the client would throw without damage.

A writer that also computes the checksums equals the client, so only accidents are caught.

**Cost.** Eight multiplications for each request in the round, and about as many in the client. Five alternating pairs of `workloads/open.toml` on a shared
32-vCPU virtual machine, in its phase of 40M/s, all with `history_ok`. 90f9340 also has the limit on the cutoff's lead.

| Pair | 4f839d1: goodput, BUSY, late, maximum | 90f9340 |
|---|---|---|
| 1 | 8.07M/s, 79.8%, 1,328, 43 µs (contended) | 8.94M/s, 77.6%, 1,390, 55 µs |
| 2 | 6.25M/s, 83.9%, 4,109, 162 µs (contended) | 6.62M/s, 83.4%, 14,468, 378 µs |
| 3 | 4.70M/s, 87.0%, 2,826, 159 µs (contended) | 9.06M/s, 77.3%, 2,799, 74 µs |
| 4 | 8.93M/s, 77.7%, 1,947, 32 µs | 6.00M/s, 85.0%, 829, 558 µs |
| 5 | 8.76M/s, 78.1%, 974, 268 µs | 8.37M/s, 79.1%, 1,454, 50 µs |

The medians are 8.07 and 8.37M/s, but in three reference runs the virtual CPUs waited 13-27 s for the host. The cost is below this noise; it is not shown to be 0.
A later measurement of all fixes together shows a clear loss: `../cost-of-correctness.md`.

**Test.** `ChangedSlotTest.changedResponseIsDeliveredUnchangedOrNotAtAll` flips each bit of the three words and stores plausible values. All six cases failed before
the fix. The reproduction passed on 90f9340.
