# Drop copy

## Problem

A firm's risk system needs every execution, also while the trading session is down, at another gateway, or in the binary protocol. It must not be able to trade or to disturb trading.

## Options

| Option | Why not |
|---|---|
| A second session in the firm's owner, with its sequence numbers in the log | An owner holds the firm's binding. A drop copy would keep the trading session from other gateways, and binary clients out. |
| A copy of the ExecutionReports in the commits | Those exist only for FIX orders, and only once the firm has logged on. |
| A second kind of binding, with its own stream of records | It gives lasting sequence numbers, but needs a fence that is no registration. The record format has room for it. |

## Choice

A drop copy stores and binds nothing. It is a subscription to the final trades, and the firm names the step at which it continues. It sends TradeCaptureReports, because an ExecutionReport must state
LeavesQty and OrdStatus, which a trade alone does not show. The ExecID equals that of the trading session's report, so the two can be joined.

The costs are a reset at each Logon, no ClOrdID in the report, and a connection to a replica for each session.

## Prices after a change of the tick size

The log has prices in ticks, and a drop copy multiplied them by the configured size. So a replay after a change gave other prices than the ExecutionReports had.

| Option | Result |
|---|---|
| Log each change of `tick_size` | Right for every trade, but it needs a new record. |
| Select the size by the trade's time | The FIX state shows only when the firm last used the old size, and an order can fill after that. |
| Select it by the order's id, from the sizes in the firm's FIX state | Equals the ExecutionReports. We chose this. |

A size now ends at the last id that was stored under it. It used to end at the time of the first Logon after the change, which would have given the old size to a binary client's orders in between, if their ids are times too.
Those clients' earlier trades remain a known issue. Only a Logon for earlier trades waits for the cache, so a gateway that rebuilds it still serves current ones.

## TradingSessionStatus is on request

It was first sent to every session. The project's own C++ load program would have counted it as an error, as other programs written for release 0.5.0 may. So a Logon asks for it with tag 7006.
