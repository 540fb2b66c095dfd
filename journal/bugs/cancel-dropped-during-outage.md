# An ended FIX session's cancel is dropped during an outage (open)

- **Finder:** an independent model tester of the FIX gateway.
- **Effect:** The firm had sent on another host, whose sequencer died for 7 s while the session ended. Its old order stayed, and traded.
- **Cause, by reading:** `RegistrationTracker.TAKEOVER_DELAY` also runs while no sequencer leads.
- **State:** A fix that counts only a leader's time passes the reproduction, and is not merged yet. It has no test here yet.
