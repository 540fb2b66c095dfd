# The price band permitted any fall

After a trade at 1000, a sell into a lone bid at 1 passed a band of 10%, because the band also followed the best opposite price.
A buy from a lone ask at 1 passed too, and so did a series of trades that each moved the reference by one band.

| Option | Outcome |
|---|---|
| The band around the last trade only | A series of trades still reaches any price at once, and a real gap stops trading. |
| The book reads each step's time | The UTC time is assigned after matching, so the sequencer's book does not have it. |
| A step in every interval | Grows an idle log. |
| Reject all quotes outside the band | Rejects ordinary deep orders, which harm nobody. |
| A fixed reference, and a logged move when the quotes require one | Chosen, and the only one built. Readers need no clock. |

`set_price_band` replaces the step that set the limit, so a new cluster's step numbers do not change. It holds the interval, so that
`replay` can turn off its own sequencer's moves.

Costs: a lone quote that stands for minutes still draws the reference to itself.

The first version let every order rest that would not trade. A model tester found what that permits: on an empty ask side, one bid far above
the band makes every sell cross an out-of-band price, so no sell can trade or even rest, and the reference walks to that bid at no risk.
So a buy above the band and a sell below it are now rejected even if they would rest. After a real gap, a quote at the band's edge moves it.

The first version measured the interval on the monotonic clock. Logged times run at half speed after a backward jump of UTC, and in
`ControlScenarioTest` two moves with an interval of 300 ms were then 200 ms apart in the log. The time of the last logged step is no
substitute, because it stands still in an idle log, which is exactly the state after a gap. So the encoder publishes the time that it
would log every 10 ms, and the mover runs on that.
