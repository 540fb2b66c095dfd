# A slack above 2.097 ms was dropped

**Found by** an independent model tester that checked recorded histories, on 4f839d1.

**How it showed.** Under a bound of 20 ms, 1,855 of 15,676 orders with a slack of 2.2 ms were applied when they were older than that.

**Cause.** The header's field has 16 bits of 32 ns, and `LaneLayout.packHeader` stored a greater slack as 0, the venue's bound.

**Fix.** Four unused bits of the slot hold a binary scale for the field, so every `int` slack is kept to 1 part in 32,768, rounded down. Saturating the field
would have shed requests that were within their slack. Scaling with the bound would have changed the meaning of the field for existing clients. A sequencer of 0.4.0 ignores the scale, which only sheds more.

**Cost.** None for a request without a slack.

**Test.** `SlackTest`, of which four cases failed before the fix. The reproduction passed on 90f9340.
