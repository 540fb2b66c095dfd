# A tracker kept canceled orders of another host

- **Found by:** An independent model tester.
- **Symptom:** A session canceled and replaced orders that another host had entered, while its feed was delayed. Its settled tracker kept those orders, and gave the replacement the wrong side.
- **Cause:** The responses overtook the feed. A change to an unknown target was dropped, and a replace then took its side from its flags.
- **Fix:** A placeholder collects the changes to an unknown target, and passes them and its side on when the feed delivers the order. Until then its replacements are hidden, and while one is, the session is not ready.
  Making the session unready during every refill was rejected: it would never send, so the lead would not return to its host. Making it unready for every placeholder let it cancel only one order while its feed was down.
- **Cost:** `isReady` looks at each firm's tracker while a result is open.
- **Test:** `LaneTrackerTest.changesOrdersOfAnotherHostBeforeTheFeedHasDeliveredThem`.
