# Datagrams between nodes

**Problem.** After the clients had datagrams, the median at `peak` was still 60 µs above the skeleton's. A batch costs each
memory node six sends, and each learner five receives.

I had assumed that the sends were the cost. Six loopback sockets with polling receivers, one message each per 100 µs, medians
of two runs:

| | Six sends | One `recv` | Until the third receiver has it |
|---|---|---|---|
| TCP, 150 B | 42 µs | 6.3 µs | 28 µs |
| TCP, 2,800 B | 43 µs | 6.5 µs | 29 µs |
| UDP, 150 B | 31 µs | 1.1 µs | 17 µs |
| UDP, 2,800 B in two GSO segments, with GRO | 33 µs | 1.2 µs | 18 µs |

The larger difference is in `recv`. A link that carries data one way acknowledges each segment from inside that call.

## Options

| Option | Decision |
|---|---|
| Delayed TCP acknowledgments | The skeleton had shown no gain. Linux still acknowledges every second segment |
| A full transport on UDP, with retransmission and congestion control | Not built. It repeats TCP, and must then be as good on a bad network |
| Datagrams with a reorder buffer, and the stream for retransmissions | Not built. It only keeps a lossy link on datagrams, where congestion control is wanted |
| **Datagrams while nothing is lost; any trouble rewinds the stream** | Built, in about 250 lines. The receiver buffers nothing |
| GSO segments, each sealed by itself | Not built. They need reassembly of frames and cost no less than one datagram above. One flush is one datagram, and IP fragments it if it must |

The UDP socket takes the addresses and ports of the TCP connection, so nothing is negotiated. A link stays on the stream behind a
proxy, and if another program holds that UDP port.

## Result

Memory durability, phases of 1 s and 0.8 s, steal under 0.05%. The pairs are p50 and the p99 of the median 100 ms window, in µs.

| | 300,000/s | 600,000/s | One client, batches 60 or 50 µs apart |
|---|---|---|---|
| TCP, two runs | 220 / 383, 201 / 361 | 397 / 915, 373 / 1,053 | 152 / 297 |
| Datagrams, one run | 151 / 299 | 328 / 840 | 141 / 272 |
| Datagrams, a later run of 5 s with 0.25% steal | 198 / 343 | | |

## The batch interval, again

| `min_batch_interval_us` | 100 | 60 | 40 | 25 |
|---|---|---|---|---|
| `peak` | 151 / 299 | 189 / 424 | 194 / 427 | |
| `one_client` | | 141 / 272 | 120 / 241 | 144 / 289 |

Each is one run. A memory node needs about 35 µs for a batch, so a shorter interval only moves the queue there. With 2,000 clients
the leader's I/O threads also serve the node links, and more batches delay the clients' packets. The default stays 100.
