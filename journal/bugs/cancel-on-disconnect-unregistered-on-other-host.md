# While another host led, a Logon with 7001=Y was confirmed without a registration

- **Found by:** an independent model tester of the open leads.
- **Symptom:** The firm's order rested and traded after its disconnection.
- **Cause:** The reply did not wait for the registration, which only a local leader logs.
- **Fix:** The Logon waits until its registration is final, and gets a Logout with the cause after 5 s. Cost: such a Logon takes one more round of
  finality, and while another host leads the firm can log on only without the option.
- **Test:** `CancelOnDisconnectTest.aLogonIsRefusedUnlessItsRegistrationBecomesFinal`. It fails with the fix taken out.
- **Reproduction:** The script takes a refused Logon for a failure of its own. A copy that accepts a Logout which names 7001 passes.
