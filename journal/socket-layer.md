# The socket layer

**Problem.** With 2,000 clients almost every order is one `recv` and one `send` on the leader. The first
echo test, 300,000/s on 4 I/O threads, had a p50 of 7 to 10 ms: each message took about 13 µs, not the 9 µs
that the single-connection costs predict. The profile was flat, 64% in the kernel and about a quarter in
OpenSSL and its allocations, which points at cache misses on per-connection state.

Latencies are p50 / p99 in µs. "Shared" runs had compilers beside them. The switches for most variants are
in `experiments/` at commit `5e9ed34`; `6a24bb8` removes them.

## I/O threads

Echo, 2,000 connections, dedicated machine, the four runs with no steal. Every p99 was milliseconds,
for the reason in [busy-polling.md](busy-polling.md).

| Threads | p50 |
|---|---|
| 4 | 424 to 750 |
| 6 | 108 to 157 |
| 8 | 57 to 99 |

The default is 8. Six would fit a budget of 16 server cores, but latency matters more.

## TLS records

A test build that skipped the record layer altogether bounds what a cheaper one could gain (shared, 6
threads, two runs): 43 to 51 / 440 to 540, against 133 to 146 / 1,700 to 2,900.

**Rejected:** taking the traffic secrets after OpenSSL's handshake and protecting the records ourselves, as
kernel TLS does. The project uses OpenSSL for all of TLS and parses no standard format itself. A draft
was discarded before it ran, so only the bound above is measured.

Inside OpenSSL nothing rose above the noise:

| Variant | p50 | Without it |
|---|---|---|
| Buffers kept per link, no `SSL_MODE_RELEASE_BUFFERS` (dedicated, 4 runs) | 63 to 88 | 57 to 99 |
| Huge pages for every heap (dedicated, 4 runs) | 64 to 85 | 57 to 99 |
| Prefetching parts of the `SSL` object (shared, 3 runs) | 116 to 247 | 145 to 196 |

Buffers are released, which saves two record buffers per idle link.

**Wrong assumptions.** `SSL_want_read` stays true after a fatal alert, so a version mismatch looked like a
closed connection; only `SSL_get_error` tells. OpenSSL also never replaces a traffic key, so a link now
asks for that every 256 MiB.

## System calls and TCP

| Variant | Result | Default |
|---|---|---|
| A round's sends in one io_uring submission, `peak` | p50 407, 432, 798 | 438, 581, 708 |
| The same, `one_gateway`, one run | 217 / 524 | 204 / 477 |
| BBR, the machine's default, echo, 4 runs | p50 58 to 101 | CUBIC: 57 to 99 |
| BBR, `one_gateway`, one run | 201 / 630 | 204 / 477 |
| `TCP_QUICKACK` off before each send (shared, 2 runs) | 1 to 2% fewer segments; p50 146, 313 | 133, 146 |

epoll stays: the cost is the TCP stack, not entering the kernel. [trade-offs.md](trade-offs.md) has io_uring
receives and datagrams. **Wrong guess:** that BBR's pacing timer would show. Sockets still asked
for CUBIC, as a precaution with no measured gain on loopback. That [failed under packet loss](multi-machine.md#cubic-under-packet-loss),
so they now ask for BBR.

## A killed leader closes its node links last

Followers learn of a crash from the closed connection. A killed process with 2,001 sockets closed its
lowest descriptor after 39 to 44 ms and its highest after 2.2 to 3.2 ms (three runs each, shared). Node links
are opened first, so they waited for every client socket. They now move to the top of the descriptor table.
The gap in `leader_crash` was 86 ms before (one run, 6% steal) and 14 and 28 ms in the first runs after.
