# The history index in the manifest

## Problem

The index has one interval of about 150 bytes for each retained checkpoint, up to 4,096. Every checkpoint copied and encoded all of them
on the core thread, and every manifest update, of which `peak` causes two or three a second, wrote them twice. So the cost grew for an hour, to 600 KiB a copy.

## Options

| Option | Verdict |
|---|---|
| Save the snapshot less often | Segments still update the manifest. Retention and restarts would lag |
| Pages of the index as records of the log | The log has one copy, so damage to one record would lose the location of all history |
| A base file and a list of changes | Needs a compaction, which is the same stall at a lower rate |
| **Pages in both manifest files, located by the root** | Chosen: one recovery path, and each copy is still valid or invalid as a whole |

The root holds a checksum of each page, so pages are overwritten in place, as the whole copy was. Copy-on-write would keep a copy valid for longer,
but needs free slots on a full disk. The newest 8 KiB of intervals stay in the root, so an index below about 55 checkpoints has no pages.

The index records which range of it each change touched. The same range limits the recomputation of its gaps and totals, which had walked all
intervals three times for each checkpoint.

A first version assumed that the pages on disk were those that recovery had loaded. But recovery can move them when its root grows, so the writer now
trusts only what it has written itself, and the first update after a start writes all pages.

## Result

The core thread's work on the index and the manifest for one checkpoint, with cold caches, in µs. Three alternating runs of a loop around those calls, on a busy machine:

| Intervals | Before | After |
|---|---|---|
| 33 | 13, 12, 13 | 12, 12, 12 |
| 513 | 115, 106, 110 | 34, 31, 33 |
| 4,096 | 865, 798, 620 | 100, 98, 93 |

Each of the other manifest updates no longer copies the index either. An update writes about 16 KiB to each copy, instead of 600 KiB.

In a cluster with `checkpoint_interval_bytes = 256`, a node wrote 20 to 23 KB of manifest for each checkpoint up to 4,096, and 31 to 34 KB over the next 5,500, both copies
together. Its RSS went from 49.8 to 50.2 MB over the last 4,000.

The cost is not constant yet. Three passes still grow with the index: the search for the smallest pair to merge, the erasure from a vector, and the list of
pages. They were left, because nodes install a checkpoint 3 ms apart and the fast quorum passes one that is 0.1 ms late.
