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
