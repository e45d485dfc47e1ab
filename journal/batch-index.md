# Reading old slots through an index of batches

## Problem

A read that missed a replica's cache replayed the log from the preceding checkpoint, on all five replicas: 16 MiB on average, and twice that with a doubled interval.
[Twenty scattered reads a second waited 7 s](bug-old-slot-reads-wait.md). So did [resumptions after a restart](bug-resumption-slow-after-rolling-restart.md) with large last orders.

## What a read needs

| Answer | Needs | Smallest source |
|---|---|---|
| Another client's slot | Its batch, that batch's time, and which entries were skipped | A few bytes per block, because nearly every batch skips nothing and takes the leader's time |
| A client's last orders | The payload. The state has everything else | One batch |
| Any other own slot | Also the digest before the entry, which is a hash chain over all of that client's entries | 32 bytes per entry, or a scan from a checkpoint |

## Options

Only the bold ones were built.

| Option | Verdict |
|---|---|
| Replay only the reader's partition | Every other client's digest decides which of its entries took slots, so it needs an index too |
| Assume that nothing was skipped, and check the totals at the next checkpoint | No memory, but two checkpoints and the whole interval for each read |
| The index in the checkpoints | It survives restarts. But a cold read fetches up to 4 MB, and memory nodes thin out their checkpoints |
| The digest of each entry in the index or the log | 40% of the log's size |
| **An index in each replica's RAM, which replays refill** | 128 bytes per 256 KiB, and no work per applied entry |
| **A replay that takes the other clients' slots from the index** | No digest, signature or record for them |
| **The last orders' batch number in the state** | 9 bytes for a client with large orders. The state has to count batches, heartbeats included. The entry's digest verifies what was read |

## Results

4,500,000 orders of 100 bytes from 500 clients, and then reads for 3 s at each rate. One run, with at most five runnable threads of other programs.
All five memory nodes share one disk, which reads about 1 GB/s.

| Slots | Reads a second | Longest wait before | Median after | Longest after |
|---|---|---|---|---|
| Random, so 0.2% own | 40 | 5.8 and 6.9 s, over 10 s | 4 ms | 0.18 s |
| | 400 | not measured | 0.6 s | 4.8 s |
| | 1,500 | not measured | 1.3 s | 8.1 s |
| Own, of all 500 clients | 20 | 4.4 to 7.2 s over 10 s, with random slots, which cost the same | 2.0 s | 4.0 s |
| | 40 | 5.8 and 6.9 s, likewise | 2.8 s | 6.3 s |

500 resumptions with orders of 300 bytes after a rolling restart took 1.0 s and no replay. With 5-byte orders and no kept entry, they had taken 5.3 and 7.1 s.

## Wrong guesses

**I assumed that a memory node can read any batch at once.** It knew only where each interval starts, plus 512 recent hints, and scanned from there. So the first version
was worse than replays: its reads timed out and were repeated. Each row adds to the one above. The first two ran at a load average of about 130, so they overstate the gain of the third.

| Memory node | Random slots at 40 a second: median, longest | 500 resumptions |
|---|---|---|
| Scans from the interval's start | 11 s, 28 s | 38.6 s |
| Interpolation search on the disk, about 15 small reads | 1.1 s, 3.0 s | 13.5 s |
| A sample in RAM for each 128 KiB; blocks of 256 instead of 512 KiB; 4 reads at once instead of 8 | 4 ms, 0.18 s | 1.0 s |

The search stays for history from before the node's restart. It does not apply to intervals that the node has copied from a peer, whose records start at no page boundary.

**I assumed that the processor limits replays.** The filtered replay leaves the wait for own slots nearly unchanged: 29 replays in 7 s. Five replicas each read 16 MiB and its
padding from one disk, which takes over 80 ms. It stays because it takes that work off the core thread, and keeps a client's records across intervals. I have not measured the first gain.

## What remains

- Own slots cost a scan each, unless the reads ascend or share a sweep. Asking only three replicas would save 40% of the bytes. A constant cost needs an encryption that
  a client can verify without the chain.
- A restarted replica replays each interval once more.
