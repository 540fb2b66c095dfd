# The audit took another lane's step for a damaged lane's BUSY request

- **Found by:** `bin/audit --seed 20 --duration-s 12 --fault-gap-ms 500`, which reported a violation of P2.
- **Cause:** Recorders sometimes name another lane's firm on purpose, and their ids advance at similar rates. Lane 5 sent an order for firm 6 of lane 0, and got BUSY. Lane 0 had sent an order with the
  same id, price and quantity 0.6 s earlier, and had its final result. The check of a damaged lane compared requests by their fields alone.
- **Fix:** That check covers only the steps of the lane's own firms. Each step of another firm must still be the recorded result of exactly one request of that firm's lane.
- **Test:** `DoctoredRecordTest.acceptsAnotherLanesStepThatEqualsABusyRequestOfADamagedLane`.
