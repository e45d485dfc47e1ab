# The gap at a failover

Figures are the longest gap between acknowledgments at `peak`, from single runs.

## A crash

The gap was 22 ms, and 35 ms once a replica's heap had grown to 320 MiB. The logs showed the next term 1 ms after the followers'
links closed, and its opening 3 to 5 ms later. **Wrong guess:** that the leader's 2,000 client sockets closed first. The kernel
does close descriptors in descending order, 21 µs each, but the node links already had the highest numbers.

A profile of the dying process showed 20 ms in `exit_mm` before the first socket closed, although 88% of its memory was in huge pages.

| Option | Result |
|---|---|
| A smaller heap | Not tried. It brings back [the page faults](heap.md) |
| **A second process holds the address space, so the memory is freed last** | 35 ms fell to 15. QEMU's asynchronous teardown works the same way |
| The same for memory nodes, whose AIO context delays their exit by 100 ms | Refused. A write could then outlive the lock on the data directory |

What remains is the opening, and three exchanges of each client: the move, the attestations and the resubmission. A generator thread
needs 2 to 4 ms to take its 250 clients through one of them.

About a second later the clients replace their standby links, within 0.5 s. On one machine those 2,000 handshakes take five cores, and
p99 is 13 to 33 ms meanwhile. That is left as it is: a longer period would leave clients without a standby for longer.

## A pause

The gap was the timeout of 100 ms plus 16.

| Option | Decision |
|---|---|
| A default of 50 ms | Refused. It doubles an idle cluster's heartbeats, or leaves them 30 ms of slack, and it applies on slow networks too |
| **2/5 of the timeouts after 2 s without a gap of 10 ms** | 63 ms. An idle cluster and a network with jitter never qualify |

In ten minutes at peak through the gateway, with disk durability and gaps of up to 46 ms, no leader was deposed. The fast path aborted once.

## Towards 6 and 30 ms

**A pause.** The timeout of a dense stream is now four times the longest gap of the last 2 to 4 s, between 20 and 40 ms. That is the margin
which the fixed 40 ms had at its threshold of 10 ms, so a noisy machine keeps a long timeout. An idle leader's heartbeat also takes 20 ms, so
the first two after a dense stream come after 5 and 10 ms. **What failed:** doing that after any two close writes added heartbeats at every light load.

**A crash.** Log lines at each step, `peak` in memory on a shared machine, in ms after the kill:

| Links closed | Term entered | Opening written | Decided | First move applied | 1,750 moves applied | First order applied |
|---|---|---|---|---|---|---|
| 0.6 | 0.8 | 6.8 | 8.0 | 11.4 | 18.5 | 20.1 |

In two other runs the opening followed the term after 1.3 and 1.7 ms; the 6 ms here ended when the killed process had finished its exit.
So consensus needs about 2.5 ms, and 12 are the clients': each generator thread takes all of its 250 clients through one exchange before any starts
the next. **6 ms is not reached.** It needs a move that carries the attestations of the client's open entries, which changes the client protocol.

## The standby links afterwards

On one machine, the replacement of 2,000 standby links delayed more orders than the crash itself. A profile of that half second had 10 cores in the dialers and acceptors,
beside 16 in the commit path. Single runs of `leader_crash` in memory, with under 0.2% steal:

| Handshakes, after the failover | p99 of 100 ms meanwhile | p99 of the run |
|---|---|---|
| From 1.0 to 1.5 s | 12 to 39 ms | 12, 17, 18, 20 ms |
| From 0.5 to 2.0 s | 5 to 12 ms | 5.9, 6.3 ms |
| From 0.5 to 2.5 s | 4 to 12 ms | 5.9 ms |

The window is now 0.75 to 2.0 s. It must begin after the client's timeout, because a rebalancing forgets which ingresses have just failed. The price is that a second
failure within 2 s, instead of 1.5, finds some clients without a standby link.
