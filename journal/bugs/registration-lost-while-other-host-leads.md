# Orders were accepted without the registration that another host had ended

**Found by** an independent model tester with a history checker, on 4f839d1.

**How it showed.** Host B led for longer than the timeout, and ended the registration of a client on A. When the lead returned, the client's first order was accepted, it crashed, and the order stayed.

**Cause.** A's session record still showed the registration as confirmed, and A admitted requests before it compared the record with the log.

**Fix.** The round itself checks that the log has the requested timeout before it gives a firm permits (`RegistrationGate`). Permits end with each epoch and each step of the venue, which are the only
ways in which a registration ends. Withdrawing the confirmation was rejected: a client that does not poll would not see it.

**Cost.** See `order-after-disconnect-cancel-stays.md`.

**Test.** `DisconnectScenarioTest.noOrderIsAppliedUntilARegistrationThatAnotherHostEndedIsLoggedAgain` failed before the fix. The reproduction passes on 696ae86.
