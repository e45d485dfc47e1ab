# Slow disks stopped all orders, and expired every live lease

Found by an independent tester (a model). With 2,000 leases and 150 ms for each disk write, acknowledgments fell to 0 within 10 s, and then up to all
2,000 live leases expired. After the loss of a zone, 1,000 leases and 60 ms were enough.

**Cause.** Three rules fed each other. A renewal costs 4 KiB of an ingress's window, so slow commits carry about 200 a second. Every renewal joined a queue
with strict priority over the orders, also if a later one had superseded it. And the lease time paused only behind old *bundles*, not behind that queue.

**Fix.** The queue keeps the latest renewal of each lease, and drops one that has no effect when its turn comes. The lease time pauses while the first has waited
1.5 s. While renewals are backlogged, every other bundle takes the orders first.

**Cost.** Under such a backlog, a dead session closes later than 15 s. The two cannot be told apart: a live client's renewal may be the one that waits. Closing
a live session cancels its resting orders, so the delay is the safer error. `overload/slow_disks_delay_dead_session_close` shows the same delay with slow bundles.

**Test.** `overload/slow_commits_expire_live_leases` fails at `3e9b97f8`.

**Review.** Checked by a model that did not write it: the delay is the safer error, but the argument is no proof, because an ingress knows which leases have a renewal in its queue. Left to try: charge a renewal less than 4 KiB of the window, so that no queue forms, or pause only the leases whose renewals wait.
