# The simulator ignored an archive that lacked a pruned block

- **Finder:** a model that reviewed [the previous change](simulator-misses-pruned-epoch-start.md) of the checker.
- **Effect:** With a planted bug by which no archived block is readable, 100 of 100 seeds passed.
- **Cause:** One `catch` took every unreadable block for one that a snapshot install had skipped. It also covered the decoding of a block that had been read.
- **Fix:** It covers only the read. After each prune, the archive must supply every pruned block, unless that disk has a flipped bit. The planted bug now fails 25 of those seeds.
  Without it, 2,000 seeds with 759 prunes passed.
- **Test:** `READ_NO_ARCHIVED_BLOCK` in `PlantedBugTest`. No bug was planted for the decoding.
