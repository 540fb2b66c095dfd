# Step times

## Problem

No step had a time, so there was no trade record. Each needs the UTC time of its round, never decreasing, without a second clock
read in the round, a fifth word in a step, or a slower standby.

## Design

The round puts 40 bits of its monotonic clock, in units of 256 ns, into the unused bits of each step's header. The encoder converts
them once for each round, with an offset to UTC that it measures every 100 ms; a reading that took over 2 µs is used only if the
old offset cannot explain it. The block stores runs of equal time after the step columns, so a standby stops before them.

**Never decreasing.** A new sequencer must know the last time of the log that it adopts. My first plan was to read it from the last
block, but a standby that loaded a snapshot may hold no block. The time is therefore part of every log position, and so of
snapshots, segment heads and the chain check of every replica. The simulator's UTC clocks differ between hosts and step back every
30 ms.

**A clock in the future** at first froze the step times until that moment. Letting a later step go back would break the order of the
record, so the wrong time must not be logged. Slewing toward the clock fails after an idle night, in which the allowance grows to hours. A
fixed delay only postpones the damage. A jump is now followed once it has lasted as long as it is large, so the error never exceeds the
duration of the fault. The price is that a real step of one hour, as after a suspension, is followed an hour late or at a restart.

**A sequencer that starts on a wrong clock** has no earlier reading to compare with, so it logged the wrong time, and later times advanced at half
speed for twice the error. The last logged time is no bound, because a venue can be stopped for weeks. Each replica's status therefore carries
its time, and an election needs three statuses. These options were compared by reasoning:

| Option | Result |
|---|---|
| Replicas refuse a block from the future | A wrong clock then costs availability and revokes answered steps. |
| A sequencer with a wrong clock is no candidate | The clients of its host get no service. |
| Always use the replicas' median | It loses the microsecond precision to the network delay. |
| **Use the median only while the host's clock differs from it by over 1 s** | Chosen |

A status that waited in a socket during a pause shows an old time. The highest offset of the last 5 to 10 s hides that, but would also keep a
jump of all clocks after its correction. So the host's clock is right if it lies between the medians of the last and of the highest offsets.

## Cost

Both codec versions ran alternately in one process, on the `open` mix with 8,192 steps a block and about 40 a round. The machine was
busy, so only the ratios of the medians mean something. Each range covers seven runs, three with the sequencer's JVM options.

| Version | Encode | Decode without times |
|---|---|---|
| A branch-free test of each step for a new round and for a control step | +7% to +11% | +2% to +8% |
| Rounds found in strides of 8; a second id pass only in blocks with a control step | +5% to +8% | -1% to +2% |

The two changes were measured only together; the decoder has only the second. I had guessed that two instructions in the id loop
would not show. The encoder's remaining 1.5 ns a step is about 60 ns a round, for a conversion and two more entries with their
Huffman tables. Decoding the times adds 0.9 ns a step, which only a feed with subscribers pays. Size went from 2.45 to 2.48 bytes a
step.
