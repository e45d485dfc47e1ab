# The cost of applying an entry

## Problem

At 2,000,000 single-order entries a second, one thread of every replica and subscriber has 500 ns per entry, its network included. A follower spent 900 ns.
The cache of recent entries then held 0.13 s, and every checkpoint stopped all replicas at the same batch to copy 10,000 clients.

`fenceline-apply-bench` runs the state machine, the MAC, the cache and a subscriber's decoder on one thread, with the 10,000 sessions and the
sizes of `sessions_2m.json`. All figures are from an Intel Xeon with SHA-NI and VAES (Sapphire Rapids).

## Roofline

An entry has 77 bytes on average. SHA-NI is bound by its throughput on this processor: two interleaved messages took as long as two in a row.

| Work per entry | Best of 41 loops, ns |
|---|---|
| Session digest: 2.06 blocks of 51 ns | 105 |
| History digest: 1.2 blocks | 62 |
| SipHash of 56 bytes; 43 ns for 32 bytes, so a shorter input gains little | 50 |
| AES-GCM of one order, with its key in the cache | 41 |

So a follower cannot get below 217 ns with the history digest and 155 ns without it, and a subscriber not below 146 ns.

| Two blocks of SHA-256 by | ns |
|---|---|
| OpenSSL's `SHA256_Update` twice and `SHA256_Final` | 152 |
| **One `SHA256_Update` of a message that is already padded** | 103 |
| intel-ipsec-mb 1.3, AVX-512, 16, 64 and 200 messages per flush | 197, 154, 124 |
| intel-ipsec-mb 1.3, SHA-NI | 160 |

I expected 16 lanes of AVX-512 to win. They do at 1 KiB (500 ns against 880), but a job costs more than a short message.

## Changes

Each row adds to the one above. Three runs each, all 15 at once, with about 18 other runnable threads on 32 virtual cores. Busy sibling threads
make these figures about a third higher than on an idle machine. The history digest is not included.

| Change | Follower, ns per entry | Longest step of a checkpoint, µs |
|---|---|---|
| None | 477, 466, 476 | 985, 972, 993 |
| Padding the message once | 435, 434, 439 | |
| Prefetching only three lines of a client, across bundles, and decoding in place | 450, 446, 444 | |
| A compact cache of entries | 396, 383, 390 | |
| A copy-on-write snapshot of the clients | 410, 406, 399 | 17, 15, 18 |

The history digest took another 76 ns. It and the digest of the checkpoint now run on a background thread, for a copy of each batch.

**The cache** stored a record of 300 bytes and a payload per entry, and read the evicted record and its client. An entry that follows another entry of
orders now takes 82 bytes and its payload, and a hit computes the digest again. Eviction frees 1 MiB at a time, and scans a table of the clients' last
entry numbers. The cache grows to 10 s of the log within 448 MiB. Sharing the batch's buffer was not built: the payload is under half of a record, and the
learner's buffers would stay allocated for as long.

With the fixes below and [the last outcomes](last-outcomes.md), in another series of three runs each, all at once, on a busier machine:

| ns per entry | Before | After |
|---|---|---|
| Follower | 598, 573, 578, and the history digest | 483, 476, 470 |
| Subscriber | 698, 678, 709 | 439, 425, 423 |
| A move, on a follower and on a subscriber | 1,600 and 1,400 | 3,600 and 1,400 |

**The goal of 250 ns is missed.** Half of a follower's profile is SHA-256 and SipHash, so on an idle machine I estimate twice their 155 ns. The best sample on this one was 286 ns.
The rest is spread out: prefetches that wait for a free buffer (8%), copies (9%), the cache (8%) and the last outcomes (4%).

The checkpoint interval does not scale with the rate. A checkpoint of 10,000 clients is 4.2 MB, an eighth of an interval, and its encoding takes 2.5 to 5.7 ms in all. Doubling the interval would halve
that, and double every replay and catch-up. That trade was not measured.

## What failed

- The second change gained nothing that these runs can show.
- A profile then put 45 ns on a cache miss for the MAC key, which was prefetched. GCC 12 treats a function that only prefetches as having no effect,
  and deletes the call. An empty `asm volatile` in `prefetch_bytes` prevents that.
- Another 45 ns were in `std::ranges::copy` of the payload, which GCC 12 compiles into a loop over bytes. [This journal had warned of it](subscriber-replay.md).
- A subscriber spent 107 ns in prefetching its expanded keys, because 10 MB of them in small pages miss the TLB. In huge pages that takes 23 ns.
  Prefetching 9 of a key's 16 lines had gained about 65 ns before.

Not built: using the previous digest as SHA-256's chaining value needs 1.66 blocks instead of 2.06, which saves about 20 ns. It changes the format for a construction
of our own.
