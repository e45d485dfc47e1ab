# Without direct I/O, recovery took cached pages for durable ones

Found by a review (a model). Where the file system refuses `O_DIRECT`, the store fell back to buffered I/O without a log line. After a
failed writeback Linux marks the page clean and reports the error once. A restarted node read its records from the cache, its sync
succeeded, and it counted them as durable.

**Reproduction.** On ext4 on a loop device whose backing store was full, an `O_DSYNC` write failed with ENOSPC. A new descriptor's
`fsync` then succeeded, and a read returned the new bytes. After `POSIX_FADV_DONTNEED` the read failed with EIO; I had expected
zeros, and did not find out why. For the node, a shim refused `O_DIRECT`, and one page of the log was zeroed in the backing file
while the node was down. It restarted with "the disk reaches its mark". With the fix it reports `damaged` and rejoins. That
experiment needs a loop device, and is not in the test suite.

**Options.**

| Option | Result |
|---|---|
| Refuse to start without `O_DIRECT` | Excludes tmpfs before Linux 6.6, and misses the file systems that accept the flag and buffer anyway |
| Write the recovered range again | Rewrites pages that hold commits, needs free space on a copy-on-write file system, and needs a second rule for the manifests |
| Evict before each buffered read | A sync for each read of history, and again misses silent buffering |
| Evict all files at the start, and one file after its write or sync fails (chosen) | One mechanism, on every file system |

Eviction at the start alone is not enough: a start whose first recovery fails runs a second one in the same process. Dirty pages
cannot be evicted, so `sync_file_range` writes them first. Unlike `fsync` it sends no cache flush, which would be one per segment.
With direct I/O there are no pages to evict. The time for thousands of segments was not measured.

**Limit.** The kernel keeps a page that another process has mapped. `docs/internals/storage.md` lists that assumption.

**Log lines.** The same silence hid the fallback from Linux AIO to a worker thread. The node now probes both at its start.

**Tests.** Both cases of `PageCacheTest` fail with the eviction disabled. `storage/io_fallbacks_are_logged` fails with 0.3.0.
