# Datagrams between client and ingress

## Problem

With 2,000 clients, nearly every order costs one `recv` and one `send` on its own socket. One UDP socket per thread
lets `recvmmsg` and `sendmmsg` serve many clients per call.

## Measurement

Three alternating runs of `7d18316` and a draft at `peak` with memory durability, clients spread evenly, and one I/O thread
per replica. The gain includes that of [the record layer](record-layer.md); datagrams were not measured alone.

| | p99 of each run (ms) |
|---|---|
| TCP with OpenSSL records | 10.8, 6.3, 3.8 |
| Datagrams and own records | 1.5, 1.4, 1.1 |

## Failures

- One datagram per client and round starved busy clients.
- A reorder buffer of 128 KiB was smaller than a client's window. After one loss, each retransmission then advanced only
  64 KiB, and latency stayed at 500 ms. The buffer now holds a whole window, under a total limit.
- Dropping the datagrams of a throttled client turned back-pressure into retransmissions.
- Each loss doubled the retransmission delay, even when the stream had repaired the previous one.
- Falling back to the stream after 100 ms without an answer prolonged every overload
  [on separate machines](ingress-on-separate-machines.md#a-crowd).

## Limits

A path MTU below 1,500 bytes costs each large datagram a retransmission. This is read from the code.
[Datagrams between nodes](node-datagrams.md) have another design, and may fragment.

## When the socket opens

**Problem.** The first 100 ms of every load had a p99 of 4 to 9 ms against 0.5 later, which set p99.9 of `peak`. A market's open is such a start.
Two earlier guesses, the heap and the proof of the log's time, were wrong. A profile in steps of 3 ms showed `allocate_slab` and `inode_init_once` in the clients'
threads, and libsodium beside them. A link opened its UDP socket at the first frame that could be a datagram. The session's move never was one, because it follows
other frames of its round. So each client's first order paid for a socket, two TLS exports and four HMACs, and 2,000 first orders came within 10 ms.

| Option | Verdict |
|---|---|
| Open it with the link | A fourth descriptor for each client, since standby links would have one too |
| Open it with the move | It would be on the path of each failover |
| **The move starts a timer of 64 to 128 ms** | The stream carries the orders meanwhile. A short command never opens one |

The same change closes the socket on the dialer's thread, and computes HMAC with the SHA instructions; the three were not measured separately.
Three alternating rounds on an idle machine, in memory, with `peak` for 2.5 s and two runs of `leader_crash`. Times are in ms.

| | Before | After |
|---|---|---|
| p99 of the first 100 ms, nine runs | 3.8 to 9.0, and 41 at 3.7% steal | 1.1 to 2.6 |
| p99.9 of `peak`, in the rounds with under 1% steal | 5.3, 6.6 | 1.1, 1.3 |
| p99.9 in the round with 3 to 4% steal | 40 | 54 |
| p99 of the 100 ms after the leader's crash | 22 to 31 | 22 to 28 |
| Longest gap | 11 to 15 | 9 to 19 |

**Wrong guess:** that it would also shorten the failover. The clients' threads are 80 to 90% busy for its first 10 ms either way, and no symbol has more than a tenth of that.
