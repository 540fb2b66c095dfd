# An outage of the name service closed granted lanes until the next start

- **Found by:** the developers, as the recorded cost of [the check of a grant's user id](grant-follows-user-id.md).
- **Symptom:** A sequencer or guard that started during the outage removed each user's access, and nothing gave it back.
- **Cause:** The name was looked up once.
- **Fix:** A thread repeats the lookup of an unknown name every 2 s, and then applies the grant if it still exists. The lane stays closed during the outage: `getpwnam` may report it as
  an unknown name, and a deleted user's id can be given to another. A client that is attached keeps running.
- **Cost:** A thread and a few allocations for each such grant, until the name returns or the grant ends.
- **Test:** `LaneFileReplacementTest.laneOpensWhenAnOutageOfTheNameServiceEnds`, which fails with the thread removed.
