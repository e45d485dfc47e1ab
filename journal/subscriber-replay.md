# Subscriber replay rate

The target is 3,000,000 orders/s to one subscriber: 333 ns per order on one thread. The history of
`peak.json` is the hard case, because nearly every entry holds one order and 2,000 keys alternate.

All figures are from a 32-vCPU AMD EPYC virtual machine with VAES, shared with compilers (load
average 10 to 72). Wall times vary by a factor of two there, so CPU time is given too.

## Cipher library

Decrypting 48 bytes with 34 bytes of associated data, cycling over 2,000 keys; best of three loops:

| Library | 48 bytes | 8 KiB |
|---|---|---|
| libsodium 1.0.18 (first version) | 181 ns | 5,594 ns |
| OpenSSL 3.0, one context per key | 237 ns | 2,442 ns |
| intel-ipsec-mb 1.3 (chosen) | 67 ns | 504 ns |
| For scale: the entry's SHA-256 session digest | 116 ns | 5,261 ns |

It costs a dependency that exists only on x86-64. It also scales badly across threads: with one key,
a call takes 41 ns alone and 111 ns when four threads call it in a tight loop, probably because each
call writes a process-wide error code. That is still below libsodium's single-thread time.

## Roofline

An entry with one 64-byte order needs three SHA-256 blocks (about 130 ns), the decryption (67 ns),
and about 120 bytes through the socket and TLS. That leaves well under 100 ns for everything else. A
new subscriber also pays one X25519 agreement per session, about 0.3 s for 2,000 clients.

## Prefetching

A profile put 25% of the time in three functions that first touch a client's state or its 1 KiB key
schedule. The state machine now prefetches both one entry ahead. Replaying 4,400,000 orders,
alternately:

| | CPU seconds | Million orders/s |
|---|---|---|
| Without | 1.24, 1.24, 1.30, 1.29 | 1.70, 1.84, 1.77, 1.67 |
| With | 1.17, 1.24, 1.26, 1.11 | 1.96, 2.08, 1.78, 1.94 |

The gain is about 6% of CPU time, which is close to the noise of these runs.

## Result

That history came from an overloaded run and had about 1.4 orders per entry. With about one order per
entry, 4,400,000 orders replay from an otherwise idle cluster at 2.21 to 2.35 million orders/s, in
1.56 to 1.65 s of CPU time. That misses the target. Without the key agreements it is about 300 ns
per order, so the subscriber's thread is the limit, and hashing is its largest part.

## Two hashes at once

In a later profile, SHA-256 took about 45% of the time per order. Each `sha256rnds2` depends on the previous
one, so a single message leaves the unit half idle. The state machine now hashes an entry together with the
next one if that belongs to another client. Replicas share the gain. OpenSSL has no public interface for
this, so `src/crypto/digest_pair.cpp` uses the instructions directly.

A history of 3,600,000 orders from `peak`, replayed alternately from an idle cluster (EPYC family 26). The
steady figures omit the first 500,000 orders, and with them 0.4 s of signature checks and key agreements.

| | Million orders/s | Steady, million orders/s | Steady CPU time per order (ns) |
|---|---|---|---|
| One hash at a time | 1.62, 1.48, 1.52 | 1.98, 1.81, 1.82 | 467, 519, 516 |
| Two, with prefetching three entries ahead | 2.13, 1.73, 1.73 | 2.58, 2.13, 2.12 | 344, 437, 442 |

The first version gained nothing. GCC 12 compiles `std::ranges::copy` from constant bytes into a loop over
single bytes, which cost as much as the second lane saved.

During `peak`, with every hardware thread busy, the same code needed 670 and 870 ns per order in two runs, and
the subscriber's thread was busy over 90% of the time. So neither the disk nor the memory node is the limit.
The profile on the idle cluster, without the session openings:

| Work | Share |
|---|---|
| The kernel and OpenSSL: receiving, TLS, and the hashes without a partner | 30% |
| Paired hashes | 25% |
| Decrypting orders, with the key's cache misses | 21% |
| Copies, decoding and the rest | 24% |

No single item can close the gap. With several orders per entry the target is met: the history of
`gateways_2m` replayed at 3.0 and 3.8 million orders/s, with the benchmark's checks.

**Rejected:** chaining entries by their GCM tags, which would spare subscribers the hash. A subscriber that
starts at a checkpoint could then not tell that an earlier entry was altered.

Not tried: decrypting on a second thread, which the cores' single-thread rule would push into the host.

## Replacing the hand-written hash

A hand-written SHA-256 is a liability in the code that decides what a session contains, and intel-ipsec-mb
1.3 has a multi-buffer one. The table has the thread's CPU time in nanoseconds per message, as the median of
15 alternating runs on a shared EPYC machine with SHA-NI and AVX-512. A message of 115 bytes is two blocks,
and one of 130 bytes is three. The multi-buffer rows include copying the prefix and the payload together.

| Implementation | Messages per flush | 115 bytes | 130 bytes |
|---|---|---|---|
| OpenSSL | 1 | 156 | 224 |
| Hand-written pair | 2 | 108 | 149 |
| intel-ipsec-mb, automatic choice (AVX-512) | 2 | 482 | 659 |
| | 16 | 166 | 191 |
| | 64 | 144 | 167 |
| intel-ipsec-mb, its SSE manager (SHA-NI) | 2 | 161 | 199 |
| | 64 | 145 | 184 |

The guess that the library would match the pair was wrong. For two messages it ties with OpenSSL at best, and
its gain of 12 to 57 ns needs 64 entries of different sessions, which would complicate the state machine. So
plain OpenSSL was chosen, at a cost of 48 to 75 ns per entry. Keeping the input within 119 bytes saves a
block, which is worth as much as the pair was.
