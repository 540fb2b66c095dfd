# A gateway without a feed kept a closed session alive

- **Found by:** an independent model tester, who dropped one gateway's packets to the replicas.
- **Symptom:** A firm with 7001=Y closed its connection after 100 more orders. They stayed for 76 s, and the other gateway refused its Logon.
- **Cause:** With four open commits the socket is no longer read, so its end was missed. The owner kept its binding, and reported the firm as live.
- **Fix:** A session thread ends all its owners if a sequencer serves, and its feed is not current and has delivered nothing for 5 s. While a replica announces the missing steps, the timeout is 30 s.
- **Rejected:** A limit on the lag. In an overload all gateways lag alike, by many seconds, so it would cancel the orders of every live firm. To read ahead for the end of input would help only up to the size of that buffer.
- **Cost:** One check in each 100 ms. A venue whose replicas all deliver no step for 30 s ends its FIX sessions.
- **Test:** `GatewayStallTest`.
