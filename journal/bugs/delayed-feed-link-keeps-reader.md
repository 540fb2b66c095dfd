# A reader keeps a feed link whose delay grows (open)

- **Finder:** an independent model tester of the feed.
- **Effect:** Behind a delay that grew to 3 s, a `DepthBook` was never current, and had not changed replica after 30 s, in 3 of 3 runs.
- **Cause, by reading:** Only a silent link makes it change.
- **State:** No fix was attempted yet. It has no test here yet.
