# Four old reads delayed the read of a new order

Found by an independent tester (a model) of [the window of reads](bug-large-reads-delay-acknowledgments.md).

## How it showed

While other clients read history, a new client read four old slots and then its newest order, which took 6.0 to 7.8 s.

## Cause

The window started at one query and opened slowly, so the recent read waited for four replays.

## Fix

Two fixes of other bugs cover it: [recent reads alternate with old ones](bug-recent-read-waits-for-old-reads.md), and
the first answer sets the expected size. The read still waits for the first old one, 1.2 s in one run.

## Cost

None.

## Tests

`core/recent_read_waits_for_few_old_reads`, which is the tester's script.
