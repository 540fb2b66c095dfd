# An unconfirmed Logon dropped a session's cancel

A FIX session with 7001=Y sent a Logon that turned the tag off. The gateway bound the firm with a timeout of 0, and the session ended before that bind was final. The firm's orders stayed, although it never got the Logon's reply.

The gateway drops a session's cancel once the log shows that its registration has ended, because the venue has then canceled the orders, or another program has the firm. It took its own bind for such an end.
`DisconnectState` now remembers that bind until it is confirmed. `CancelOnDisconnectTest.aSessionThatEndsBeforeTheEndOfItsRegistrationIsFinalCancelsTheOrders` failed first in both of its cases.

A model found the bug by comparing the tests that the [move into the log](../fix-in-the-log.md) had deleted with the new ones. Two of those had covered this case.

The flag is only in memory, so the case remains if the gateway is lost in that interval. A fix would commit the flag, and bind only once that commit is final. It has not been tried.
