# E24: memory across failovers (growth not reproduced)

Found by a review of [heap.md](heap.md): no run with failovers followed the change that stopped the heap from shrinking.

## How it showed

It did not. `workloads/soak.json` ran three times at `b1a8ac1`, shortened, on a busy machine and with `busy_poll_us=0`. No run had a violation,
and every memory node stayed at 123 to 125 MiB.

| Cores | Duration | Orders/s served | Leader changes | The four replicas at about 2 minutes, MiB | At the end |
|---|---|---|---|---|---|
| 8 | 2 minutes | 184,000 of 300,000 offered | 12 | | 428, 426, 414, 417 |
| 4 | 8 minutes | 60,000 | 48 | 403, 392, 397, 396 | 411, 405, 406, 415 |
| 4 | 9.3 minutes | 40,000 | 222 | 402, 394, 396, 394 | 406, 397, 402, 400 |

The run with the most failovers grew least, so failovers do not accumulate memory. Replicas still rose in steps, by at most 5% after the
second minute, against the soak suite's limit of 10%. These runs do not show a whole day, or the peak rate.

The `soak` and `overload` suites themselves were not run, since they need an idle machine. One run that offered 1,500,000 orders/s on
4 cores was limited by its generator, and shows nothing about overload.

## Cause

The steps are probably new high-water marks of the heap. They were not traced.

## Fix

None, so there is no cost.

## Tests

None added.
