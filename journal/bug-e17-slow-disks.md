# E17: clients wait over 5 s while all disks are slow (open)

Found by the black-box check on separate machines ([failure 5](multi-machine.md#what-failed)).

## How it showed

A preloaded library disables Linux AIO, and limits each memory node to 100 writes a second for 10 s. There are 2,000 clients, and 4 cores in all.

| Commit | Bytes per write | Orders/s offered | Longest wait of an order |
|---|---|---|---|
| `b1a8ac1` | 256 KiB | 150,000 | 2.1 s |
| `b1a8ac1` | 64 KiB | 300,000 | 12.7 s |
| `b56960b` | 64 KiB | 300,000 | 12.4 s |
| `b1a8ac1` | no limit | 300,000 | 2.1 s |

Each row is one run. The failing rows limit the bandwidth to 6.6 MB/s, which may be harsher than the original fault.

## Cause

Not established. At `b56960b` the leader did not change, and one client had no acknowledgment for 11.6 s.

## Fix

None attempted.

The fixes of C1 and C12 do not end it: at `5a6e8c7`, on a busy machine, the test's longest wait was 16.2 s.

## Tests

`overload/slow_disks_starve_clients`, expected to fail.
