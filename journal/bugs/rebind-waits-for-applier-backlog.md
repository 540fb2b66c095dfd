# A remote firm's bind waits for the appliers' backlog (open)

- **Found by:** an independent model tester.
- **Symptom:** After the open, a firm that changes its gateway can neither trade nor cancel for 7-17 s.
- **Cause, from reading:** A bind completes when a replica's feed has reached its fence, and nothing limits how far the appliers fall behind.
- **Option, not yet tried:** Serve fences and the network firms' results without a book, or let admission follow the appliers' lag.
- **Test:** `BinaryOverloadTest.aRebindDoesNotWaitForTheAppliersBacklog` is expected to fail.
