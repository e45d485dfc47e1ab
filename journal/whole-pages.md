# Whole pages, and a mark that knows its boot

## Commits shared physical sectors

The store padded each commit to the alignment that `statx` reports for direct I/O. That is the logical sector,
512 bytes on a 512e drive, whose medium has 4 KiB sectors. The drive rewrites all 4 KiB, so a power cut during
one commit could destroy up to seven acknowledged ones, on all five nodes at once. This came from reading the
code; no real drive was cut off. [disk-writes.md](disk-writes.md) had chosen 512 bytes on speed and space alone.

The unit is now a constant 4 KiB, and the simulated disk aborts on any other write. Reading
`physical_block_size` from sysfs was rejected: virtual disks and RAID controllers need not report their medium's.

Recovery rewrote acknowledged records too: it padded a partial block in place. Every version 1 log ends that way.

| Way to continue after a partial page | Verdict |
|---|---|
| Pad in place | The same fault once per upgrade, when all nodes start together |
| Treat zeros up to the page's end as padding | A zeroed sector of a version 1 log would vanish silently |
| A record in the next page that names the old end | Readers would look ahead, across segments too |
| **A gap in the manifest** | Gaps existed for damage, so no format changes. It costs 16 bytes per unclean start |

The tail is erased before the gap is stored. In the other order, a crash between the two would join the log to
what a torn write left in the next page.

Longer padding weakened the test for a torn write, "a sector of the record is still zeros": a trailer now holds
whole zero sectors, and a flipped size field reaches them without covering the trailer. The test now ignores a
trailer's padding, and looks for a trailer that *starts* before the zeros.

The new sizes made a fault test fail 5 of 18 times, which exposed an older fault: `verify` took a stopped node
whose log was damaged above its checkpoint for one that only lags. It now fails any node whose recovery finds damage.

### Cost

One run each on a shared 32-vCPU machine, from `storage_synced_bytes_total`:

| | 512 bytes | 4 KiB |
|---|---|---|
| Log bytes per order, `peak.json` | 120 | 136 |
| Idle, disk durability | 26 kB/s | 222 kB/s |
| Idle, memory durability | 47 kB/s | 385 kB/s |
| `fenceline-disk-bench --target disk --rate 16000 --record-bytes 2200`, p50 and p99 | 560, 1,870 µs | 557, 1,619 µs |

The latencies are within that machine's noise. The idle cost is real: 50 heartbeats a second take a page each,
19 GB a day, which counts against retention by size. Heartbeats that are not log records would remove it.

### Damage that the partial-page file hid

That file later removed the idle cost ([disk-writes.md](disk-writes.md)). A review reproduced two silent losses after a reboot.
Recovery wrote a slot over an unreadable page of the log; a drive then remaps the sector, and the page's later
records are gone without a trace. And a cleared slot was zeros, so a zeroed sector passed for a torn write. Recovery
now leaves an unreadable page alone, and clears a slot with checksummed sectors.

## A mark that outlived its boot

The design assumed a tmpfs, but `runtime_directory` accepts any path. On a disk, the kernel writes the mark's
pages back at leisure. After a power cut an old mark matched a log without its last 10 ms, and the node voted at once.

The boot id is in the file's name and not in its contents, so no partly written page can pair a new id with
old fields, and the layout is unchanged. Refusing every version 1 mark would have made each upgrade with memory
durability need `accept-loss`. One on a tmpfs is necessarily of this boot, so it is still used.

## Marks of deleted clusters

Removing the mark at a clean stop would lose the detection of a disk that is rolled back while its node is
stopped. Instead the runtime directory links to its cluster directory, and a starting node removes those whose
cluster is gone. A moved cluster looks deleted. For it a removal equals a reboot, except for unsynced records, so a
mark that holds some stays.
