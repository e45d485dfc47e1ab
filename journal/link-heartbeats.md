# Links that stay open and carry nothing

## Problem

Behind a proxy that stopped forwarding, a subscriber never redialled. TCP keepalive and `TCP_USER_TIMEOUT`
cannot see this fault, because the proxy's kernel acknowledges everything.

## Options

| Option | Result |
|---|---|
| A timeout in each protocol core | Not built: every core would need its own copy, and none sees back-pressure or partial frames |
| A probe that its answer must follow in time | Not built: the answer can wait behind 256 MiB of backlog, or behind a peer that has stopped reading on purpose |
| Both ends of a node link close it after silence | Built, and wrong. `GhostWritesTest` and `OldWritesAreRefusedWhenSameReplicaLeadsAgain` failed: the memory node had closed the link, so delayed writes never reached the fence. An accepting side cannot redial anyway |
| Only the dialling side closes, and any received byte counts | Chosen |

Silence is counted in four checks and not in time, so a paused process loses one check, and the last check
reads the socket first. A paused peer does lose its incoming links, which costs a redial. A stalled link
was replaced after 1.61, 1.61 and 1.65 s; the bound is 2 s plus the handshake.

A link that loses only the dialling side's bytes is detected once the accepting side has nothing to send. While
that side keeps sending, the protocol sees a one-way cut, which it tolerates as one fault.

## Cost

Node links are few and check every 400 ms. At that rate, 30,000 idle client links would need 75,000 exchanges
per second, so they check every 10 s; a client with a pending order has its own, shorter timeout.

CPU time per 10 s for both ends of 6,000 idle client links, in one process on loopback, on a shared machine:

| | Milliseconds |
|---|---|
| Each link on its own deadline | 1187, 1273, 1300 |
| Deadlines rounded to 1/200 of the interval | 331, 340, 333 |

The first row was a surprise: most of its 200 µs per exchange was spent on waking threads. With the grid,
30,000 links extrapolate to 0.17 cores over all clients and replicas together.
