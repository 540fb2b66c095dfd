# After `lane revoke`, the C library reported lost events indefinitely

- **Found by:** An independent model tester.
- **Symptom:** `order.c` exited with 2 for orders that were filled and final.
- **Cause:** A standby keeps its ring's damage bit until it leads, and the library failed for the bit of any seat.
- **Fix:** It reads only the ring that holds its position. `order.c` sets that position to the step of its order.
- **Cost:** None.
- **Test:** `CLibraryTest.ignoresTheDamagedRingOfAStandby` and `reportsTheDamagedRingOfTheActiveSeat`.
