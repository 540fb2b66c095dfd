# A gateway's changes of replica restart its replay (open)

- **Finder:** an independent model tester of the feed.
- **Effect:** On an overloaded host, FIX orders waited 13 s to over 60 s after a pause or a feed outage. The control failed too, from the load alone.
- **Cause, by reading:** Each change discards a replay. Any delivery resets the timeout of `FeedStallDetector` to 100 ms, and since `d7c2094` it also leaves a replica that is delivering a backlog.
- **State:** A revert of `d7c2094` is not merged yet. No fix was attempted for the first cause. It has no test here yet.
