# Recycling segments without zeroing them

## Problem

With `--retention-bytes 1GiB`, `peak` had a p99 of 21 ms against 1.15 ms without retention. Every 1.8 s all five nodes unlinked a
64 MiB segment, and the file system, mounted with `discard`, stalled the one device. Freeing costs the same per byte in any step size
(one run, median of each size, in µs):

| `ftruncate` by | 1 MiB | 2 MiB | 4 MiB | 16 MiB | 64 MiB |
|---|---|---|---|---|---|
| the call | 412 | 657 | 1,229 | 4,912 | 22,086 |
| the `fsync` after it | 178 | 202 | 196 | 280 | 365 |

At `peak`, five nodes free 200 MB/s, which is 6% of the device's time however it is paced. So segments must be reused.

A record's checksum is already seeded with its position, so an old record is never valid in a renamed segment. The difficulty is the
end of the log. After a power cut, an invalid record there is either a torn write or damage to an acknowledged record. Recovery tells
them apart by the sectors of zeros that a torn write leaves, and a reused file has none.

## Options

| Option | Device bytes per log byte | Damage in the last commit | Verdict |
|---|---|---|---|
| Zero the file before the manifest lists it | 2 | detected | At 2,000,000 orders/s it needs 2.5 GB/s of a device that writes 2.1 |
| A salt for each segment | 1 | **passes for a torn write** | The position is such a salt already. It cannot tell a stale sector from a damaged one |
| Treat every invalid end as damage | 1 | detected | A power cut of the site would leave five damaged disks |
| A checksum inside each sector, as in `partial-page` | 1.02 | detected | Records would no longer be contiguous: a second layout for every reader |
| Read and hash the file when it is recycled | 2, half of them reads | detected | Trades the zeros for reads on the same queue |
| **A table of sector checksums, computed while the segment is written** | 1.008 | detected | Chosen |

Only the chosen option was built. The first is what the prewrites of new segments do, so a run without retention measures it.

The table follows the log bytes in the same file, and travels with the rename. Recovery reads each sector that still matches it as
zeros, so its rules did not change, and neither did records or readers. A damaged sector passes for a stale one with a probability of 2^-32.

| A power cut | Leaves |
|---|---|
| before or during the table's write | a table that is invalid or names another segment; that file is removed instead of recycled |
| after the manifest has dropped the segment | a file below the first segment, which the next process removes |
| after the rename | a file that the manifest does not list, which the next allocation replaces |
| during a commit | written and stale sectors; the table is replaced only when the whole segment is durable |

## Result

`peak` on an idle machine, three alternating runs, steal at most 0.1% unless marked, in µs. The rule kept 128 MiB, and the phases are 6 to 8 s after a warm-up.

| Version | p50 | p99 | p99.9 |
|---|---|---|---|
| `ebdfa8e4`, no retention | 1,351 (1.4% steal), 905, 884 | 6,684 (the same run), 1,736, 1,802 | 11,534 (the same run), 2,359, 2,441 |
| `ebdfa8e4`, with retention | 880, 901, 860 | 24,641, 18,219, 27,394 | 42,991, 38,797, 41,156 |
| `497c4c66`, no retention | 1,028, 1,011, 1,032 | 2,162, 2,146, 1,916 | 3,784, 3,391, 2,588 |
| **`497c4c66`, with retention** | 757, 765, 856 | 1,425, 1,302, 1,499 | 2,113, 1,736, 2,015 |
| the same with batches 200 µs apart | 856, 856, 839 | 1,384, 1,605, 1,499 | 1,892, 2,834, 2,506 |

Retention is now faster than no retention, because a recycled segment needs no prewrites. `497c4c66` also has a change to polling and to the heap's
prefaulting, which is the likely cause of its slower third row; the two were not measured apart.

## What the first design missed

- A trailer's padding is zeros. In a new file it is valid whether or not it was written; in a recycled one, an unwritten padding sector
  invalidates the trailer. A record that is valid once stale sectors read as zeros is therefore torn.
- Recovery copies `partial-page` and the ring into the middle of a sector. The rest of that sector must become zeros, or it matches nothing.
- With very short retention, a segment was released before its table was written, and nothing was ever recycled. The test for a constant
  number of created segments found that. A spare now waits until the log has left the next segment.
- Spares kept expired history on an idle node for ever. They now go after 10 s.

## Removal

What cannot be recycled is truncated by 256 KiB at a time, with a pause of twenty times each step that overlapped a commit. The first setting, 512 KiB
and ten times, raised p99 from 1.5 to 3.3 ms in the one quiet run. A fixed rate would be too slow where freeing is cheap, and too fast on a busy device. Each new file frees as many queued bytes without pauses, so the queue cannot grow with the log.
