# An unconfirmed Logon dropped a session's cancel

A FIX session with 7001=Y sent a Logon that turned the tag off. The gateway bound the firm with a timeout of 0, and the session ended before that bind was final. The firm's orders stayed, although it never got the Logon's reply.

The gateway drops a session's cancel once the log shows that its registration has ended, because the venue has then canceled the orders, or another program has the firm. It took its own bind for such an end.
The first fix remembered that bind until it was confirmed. `CancelOnDisconnectTest.aSessionThatEndsBeforeTheEndOfItsRegistrationIsFinalCancelsTheOrders` failed first in both of its cases.

A model found the bug by comparing the tests that the [move into the log](../fix-in-the-log.md) had deleted with the new ones. Two of those had covered this case.

That flag was only in memory, so the case remained if the gateway was lost in that interval. The reply and the end of the registration cannot be one atomic action, so one of them must come first:

| Order | If the gateway is lost between them |
|---|---|
| The end, then the reply | The firm expects a cancel, and its orders stay. |
| A commit of the flag, the end, then the reply | The same until the firm's next Logon, because only an owner acts on the flag. It also needs a new stored field. |
| The reply, then the end | The venue cancels, although the firm has turned that off. |

We chose the last, because a firm can enter an order again, but cannot undo a fill. The session's stored flag stays set until the reply is released, and the firm's next messages wait for that. The flag in memory is gone.
`aLossDuringALogonThatTurnsItOffCancelsUnlessTheFirmHasTheReply` loses the gateway or the connection at each tick of the Logon, and ten of its 39 cases failed first. Two of those needed no lost gateway: the connection ended
while the reply's commit was not yet final.

No order removes the window. Take two runs in which the gateway is lost just before, and just after, it writes the reply to the socket. The log and every other process are equal in both, so the venue acts alike, but
the firm expects a cancel in exactly one. The same holds for a valid Logon that turns the tag on: its registration must precede the reply, and so replaces another program's even if the reply is never sent.
`aLossJustAfterTheReplyToALogonThatTurnsItOffKeepsTheOrders` and `aLossJustBeforeTheReplyToAValidLogonKeepsAnotherProgramsTimeout` show the two windows, and are expected to fail.
