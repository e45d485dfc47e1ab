# A prefaulted heap

**Problem.** The first touch of a page is slow on a virtual machine, and a leader frees and allocates about
32 MiB at each trim.

A node tells `malloc` to keep what is freed, and starts with 192 MiB (replica) or 64 MiB (memory node) of
resident heap in huge pages. `peak`, memory durability, dedicated machine, three alternating runs of 3.5 s at
commit `5395de5`, p50 / p99 in µs:

| | Run 1 (1 to 2% steal) | Run 2 | Run 3 |
|---|---|---|---|
| default heap | 1,810 / 9,175 | 1,318 / 2,588 | 778 / 2,392 |
| prefaulted | 1,433 / 32,112 | 749 / 1,671 | 724 / 1,507 |

Prefaulting, huge pages and the `malloc` settings were not measured apart. Huge pages for the other threads'
arenas and for the generator as well gave a p50 of 370 and 376 µs against 407, within the noise.

**What failed.** A heap that never shrinks keeps the high-water mark of every overload, so RSS rose in steps
during the ten-minute run. [heap-growth.md](heap-growth.md) has the fix.

## Never map, never return

With the ingress's tables, a leader no longer fitted its 192 MiB. A log of every event-loop round over 400 µs, with its page faults,
showed what I had taken for the cost of hashing a checkpoint: 238 faults for each encoded state, and then 30 ms of faults and
`munmap` in all of the leader's threads. The same mechanism halved the rate for the first 0.5 s of `few_clients_2m`.

Memory durability, single runs of 2 to 5 s with 0.8 to 2.3% steal; p99 in ms:

| malloc | `peak` | `few_clients_2m` | `news_burst` |
|---|---|---|---|
| maps what does not fit ([heap-growth.md](heap-growth.md)) | 3.2 | 246 | 126 |
| **twice the heap, and never maps** | 0.65 | 3.5 | 33 |
| tcmalloc, twice the heap, never releasing | 3.4, mostly in the first 200 ms | | |

The policy that chose when to map is deleted. The ingress's windows now bound the backlog that it was meant to return. In ten minutes
at peak, no node's RSS changed by 1 MiB after the second minute; that run had no failover.

**What failed.** Populating 320 MiB before the node starts took 1.5 s, which an outage would have paid; a thread now does it.
Huge pages that are faulted on first use made a burst three times slower, since each fault takes milliseconds on this virtual machine.

The I/O threads, the gateway's threads and the benchmark's generators reserve their own arenas in the same way.

## An idle replica

A replica without clients held 392 MiB, of which 368 were reserved heaps.

| What becomes resident | RSS of a replica at `quiet` |
|---|---|
| Twice what malloc has handed out, found by allocating a probe | 356 MiB. **Wrong guess:** that allocated means used; the caches reserve their rings at the start |
| **The pages after those with content, as in a file's readahead** | 82 MiB; 46 to 55 without clients, and 128 to 169 with 2,000 idle sessions |
| The same until the first client connects, and then everything (`8c33e853`) | about 870 MiB |

The last was built when loads on an idle machine began with a spike of 10 ms. **Wrong guess again:** with heaps that were resident from the start, the
first 100 ms had a p99 of 9.8 to 13 ms, against 11 to 16 with the last row. So most of [that spike](report-pacing.md#the-first-100-ms) has another cause, and
the last row was removed. What readahead costs in the first seconds of a load has not been measured against either. The rise from 440 to 870 MiB at peak is
the larger cache of entries and the shards' rings.

The pages are now touched with an atomic operation, since `MADV_POPULATE_WRITE` blocks the process's `mmap` and `mprotect` during each fault.
