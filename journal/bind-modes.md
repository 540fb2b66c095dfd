# A bind changes a registration only from within its own session

## The problem

A FIX gateway binds before it can check a Logon, because only the firm's owner has the session's state. Every bind logged a timeout, which the gateway took from its cache, and the cache counted as current for up to 2 s.
Four bugs followed: a stale timeout ended a registration, a returning gateway registered a later session, a refused Logon restarted the timeout, and a waiting Logon won the firm at a handover.

## The options

| Option | Result |
|---|---|
| A shorter age limit for the cache | Narrows each window, and closes none. |
| Each bind names the last step that its cache has, and the sequencer refuses it after a later fence | The book must know each firm's last fence, which a snapshot lacks. After a bind with an unknown outcome, the gateway still cannot tell its own fence from another's without an identity in the step. A restore repeats step numbers. |
| The first bind and each rebind keep the registration. A change is a second bind, which the sequencer accepts only while the client's own session is the firm's last. | Chosen. A bind from a stale cache changes nothing, and the owner has read the log through its own fence before it decides. The sequencer needs no new state for it. |

For the handover we considered a pause of the waiting Logon at each new epoch. That misses a Logon that first arrives during the handover, and it infers the other session from a time.
Instead, the gateway of a bound session tells every sequencer, so a new leader knows who has each firm.

## The model

`model/registration.pml` passes with 1,067,497 states at two epochs and three binds, and with 46,433,109 at five and eight. It refutes seven variants, which include the four bugs.

## The cost

- After the venue's own cancel, a FIX session that continues needs two binds instead of one. A Logon with 7001=Y always has its second bind, which it could skip before if it found the same timeout.
- Each bind sends one message of 40 bytes to every sequencer.
- A program that hangs with an open connection holds its firm across a failover, as it does within an epoch.
- The timeout of a FIX session stays 3 s and 1 ns, because release 0.6.0 and its cached steps identify a session by it. This release uses the fence's quantity.
- Nothing changes in the round or in the commit path.
