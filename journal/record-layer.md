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

## Review

A model that had not written the code reviewed it against RFC 8446, mostly from its own knowledge of the text. It found no
nonce reuse, and one deviation, in the handling of alerts. It did not read the resumption code. The record and datagram
fuzzers ran 610,000 inputs together under ASan and UBSan without a finding. KeyUpdate messages have no rate limit.
