# A gateway's report names the timeout and the time of a poll

## The problem

A gateway reported one bit for each firm. The sequencer applied it to the current registration, and to the moment of its arrival.

## The options

| Question | Option | Result |
|---|---|---|
| Which registration? | The fence's step | A client's other connections do not know it, and it changes at each rebind. |
| | End the reports when the connection closes | An open connection of the replaced program would still count. |
| | The timeout | Chosen. Each client that names the firm with the logged timeout counts, as on a lane. |
| When was the poll? | Ignore the input that follows a pause until the socket is empty | Under overload a socket is never empty, and a polling client would be canceled. |
| | The gateway's clock in each report | A clock that stops with its virtual machine would make all later polls look old. |
| | For two report intervals after a pause, count a message from the pause's start | Chosen first. But [pauses added up](bugs/gateway-pauses-add-up.md) if no message arrived between them. |
| | In those intervals, ask the kernel when the socket last received data | Chosen. |

The relay between the sequencers has the silence in whole intervals. Rounded down, one of 16 drawn runs of `NetworkRegistrationTest` was 1.1 ms later than documented, so the relay rounds to the nearest.

## The cost

A report has 8 bytes for each live firm, and 16 more where the timeout changes, instead of one bit. A client with a timeout sends heartbeats to its other gateways after a tenth of it, instead of each second.
