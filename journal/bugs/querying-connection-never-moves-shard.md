# A connection that sent queries back to back stayed at its former shard

- **Found by:** an independent model tester, in the change that moves a connection with its shard.
- **Symptom:** After a handover that changed the network lanes, its binds got `NO_SEQUENCER` for over 8 s. The Java client was not affected.
- **Cause:** A connection can move only without an open query, and that was checked every 100 ms.
- **Fix:** While a shard has such a connection, it also checks after each of its writes.
- **Test:** None in this project, because `ShardAgent` runs only on real sockets. The tester's script was repeated.
