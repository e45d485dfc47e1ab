# The record layer

## Problem

OpenSSL spent 2 to 3 µs on each TLS record inside the running cluster, and nearly every order needs a record in each
direction. The kernel offered no TLS offload.

## Decision

OpenSSL still does the handshake and exports the traffic secrets. `net::RecordLayer` then seals and opens standard
TLS 1.3 records with intel-ipsec-mb. Standard records keep the protocol's analysis valid, and let the tests use
OpenSSL as the peer.

## Measurement

Three alternating runs of `7d18316` and a draft, with 2,000 clients at 300,000 orders/s. The draft also has
[datagrams](datagrams.md), but the echo target uses only TCP, so it isolates the records.

| Echo | p99 of each run (µs) |
|---|---|
| OpenSSL records | 436, 456, 230 |
| Own records | 157, 131, 159 |

## First review

A model that had not written the code reviewed it against RFC 8446, mostly from its own knowledge of the text. It found no
nonce reuse, and one deviation, in the handling of alerts. It did not read the resumption code. The record and datagram
fuzzers ran 610,000 inputs together under ASan and UBSan without a finding. It noted that KeyUpdate messages had no limit.

## Second review

Another model that had written none of the code read the records, the traffic keys, resumption, both kinds of datagram, and the moves
of links between threads. It compared sections 4.6.3, 5, 6, 7.2 and 7.3 with the working group's source of RFC 8446
(`tlswg/tls13-spec` at `b7fc444`, the approved draft before the RFC Editor's changes). Both faults below failed their tests before the fix.

| Fault | Fix |
|---|---|
| A registered client can hold an I/O thread, which may also serve the leader's node links, with KeyUpdate messages. One read of 64 KiB took 18 ms, against 0.2 ms for empty records and 0.02 ms for full ones (best of 20, busy machine) | The ninth update in one read ends the link. That input now takes 0.05 ms. A correct peer updates once in 256 MiB |
| A node link whose peer offered a datagram route had two ciphers with one key, and both sealed sequence number 0. No endpoint sends unreliable frames on a node link that it dialled, so only the test reached this | A node link ignores the route |

A limit on consecutive updates was rejected, since one byte of data between them evades it.

These suspicions were refuted by reading:

| Suspicion | Why not |
|---|---|
| A move between threads restarts a sequence number | The stream, the cipher and the channel pass to the next connection. A client link never moves |
| A move loses or reorders frames | The old connection rewinds the stream in its destructor, and the new one opens only after the old thread's events have arrived |
| A rewind names an offset that the receiver lacks | Each earlier byte was acknowledged, or precedes the rewind on the stream |
| A late datagram doubles a frame that the stream resent | A frame is delivered only at exactly the delivered offset |
| A datagram is reflected, or replayed into a later link with the same ports | Each direction of each handshake has its own exported secret |
| Datagrams of 48 KiB exceed the usage limit of AES-GCM | A key seals at most 6 GiB, against about 360 GiB in section 5.5 |
| A resumed handshake is replayed, or proves another key than the ticket's | There is no early data, the key exchange stays, and the identity belongs to the secret that OpenSSL verified |

These deviations and limits stay:

- A local close sends no `close_notify` (section 6.1), and a peer's error alert is answered with one (section 6.2). Frames carry their
  lengths, and no endpoint takes a close for the end of the data.
- Traffic secrets are not erased (section 7.2), and a stream keeps its first datagram secrets. Key updates bound the use of a key, and
  give no forward secrecy within a link.
- Tickets do not expire. The holder of a replica's key can issue one for any client, which only that replica accepts.
- After 131,072 to 262,144 lost datagrams in a row, which is 14 hours or more of blocked probes, a link stays on the stream until it
  is dialled again.
- A link that is closed during a move drops the frames that were queued since the move began. The peer gets a prefix.

Each fuzzer ran for five minutes under ASan and UBSan before the fixes, without a finding: 295,361 inputs for the records,
299,006 for the datagram cipher, 725,480 for the ordered channel and 13,933,592 for the framing.
