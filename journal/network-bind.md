# Binding a network session

## The problem

With two sequencer hosts, the loss of the leader's host stopped all its firms until a person acted, and two fills were never reported. Requests
reached a sequencer only through its host's memory, so a gateway belonged to one host. A remote client needs one procedure after any failure, which tells
it exactly which of its unanswered requests were applied.

## The design

Threads inside each sequencer write private lanes, and a bind logs a fence ([protocol](../docs/protocol/ingress.md)). We wrote `model/bind.pml` beside the
code. It passes with 624,471 states, and refutes six variants within 14,000 states, except the first, which takes 576,000.

| Variant | What breaks |
|---|---|
| No challenge | A dead client's bind, which a paused gateway kept, follows its successor's bind |
| No token on requests | A request from a paused gateway is applied after its client took it for BUSY |
| A fence while a request is in the lane | The same |
| No acknowledgement of an epoch's end | An ingress thread pauses before a publication. The client binds at another sequencer and takes the request for BUSY. The first sequencer leads again, and the thread resumes. |
| `Bound` before the fence is final | The client reads a result that is then revoked |
| No registration gate | An order follows the cancel that ended its registration |

## Options

**Attempt numbers or a challenge.** The first design ordered a client's binds by an attempt number. That fails twice: the sequencer's memory of it ends
with the epoch, and it does not order two clients. A stale bind without a timeout would end the registration of a later client, whose orders then stay for ever.
Logging the attempt numbers would solve only the first case. A challenge proves that the client ran after the firm's last bind. It costs one round trip,
which is small beside the wait for the fence's finality, and it doubles as the token.

**New control steps or the existing ones.** We planned `bind` and `end_session` controls. The registration of cancel on disconnect already is a step with a firm
and a timeout, and its cancel already ends it. With those, the book, the snapshots, the feed, the audit and every stored format stay as they are, and
`DisconnectMonitor` measures the silence of both kinds of firm, with its rules for rebuilds and takeovers. The network's part is one method of that class.

**Who hears of live firms.** In the first design each gateway told each sequencer. A standby that was cut off from one gateway then counted its firms as silent,
and would have canceled their orders at its takeover. Each sequencer now relays what it hears as a poll report. We also considered counting no silence
while a sequencer reaches no gateway. That would leave the orders in the book exactly when their firm cannot cancel them.

**Events between the fence and its finality.** A resting order can trade in that millisecond. Buffering those fills for each firm needs a bound, and sending them before
`Bound` complicates every client. Instead `Bound` names the current final step, and the thread reads the lane's event ring backwards to it.

**One batch at a time.** With several batches in a lane, a BUSY request could be repeated only after all later ones had their results. With one, the
end of a batch is also a point at which no response is missing, so events, finality and fences need no barrier of their own. The client's `ResponseBarrier` has no counterpart here.

**Who leads.** A standby without clients waits ten election timeouts before it replaces a leader that has only timed out, which would have made the loss
of a host cost 550 ms. A sequencer that reaches a gateway now reports the network lanes as having a client. The report's format is unchanged.

**Two faults that we found by reading, after the model and 600 seeds had passed.** Both concern progress, which the model does not check. A leader that was
cut off together with one gateway answered that gateway's firms BUSY for ever: their heartbeats were answered, so they did not move. The simulator's firms move
when a result is overdue, which hid it. Such a leader now ends its sessions. And after the restart of the only gateway, a standby could reconnect up to 80 ms before
the leader, which then handed over for nothing. Faster retries would allocate on the active sequencer for as long as a gateway is down, so a standby instead waits before it counts a new link.

## The simulator

The first 20 network seeds passed at once, which proved little until planted bugs failed them. Seeds find five of six, but two of those only slowly, so they and the sixth, an old challenge, have scripted scenarios.
