# A gateway accepts a copy from before a lane's first Logon (open)

- **Finder:** an independent model tester of the FIX gateway.
- **Effect:** After a reboot and that restore, a fill was not reported, and a cancel of a resting order got `unknown_order`.
- **Cause, by reading:** A lane without a resume point starts at the present step, so its markers are never read.
- **State:** A fix that logs a marker on the other lanes passes the reproduction, and is not merged yet. It has no test here yet.
