# Where the open's time goes

## Questions that need another machine

The development machine had 29% steal time, and other work on a third of its CPUs. Two questions therefore need an idle machine of the full size, 32 CPUs:

- What does each thread do during the burst of the open?
- Does a day of 10 billion steps, with prunes, faults and a backup, keep its history right and its memory constant?
