# A gateway that restarted without its feeds kept the orders of disconnected firms alive

- **Found by:** an independent model tester of the open leads.
- **Symptom:** They rested 21 s after the end of their session.
- **Cause:** It named the stored firms and polled, while its own mass cancel waited for the feed.
- **Fix:** A firm whose cancel on disconnect is pending is not named, so the venue's timeout applies. That also covers a restart loop, and a session
  that ends while another host leads.
- **Test:** `CancelOnDisconnectTest.afterARestartTheFirmIsNotNamedAndHasNoOrderUntilItsCancelIsFinal`.
- **Reproduction:** It passes.
