# Replaying on several threads

## Problem

The target is 6,000,000 single-order entries a second, or 167 ns each. Hashing and decrypting alone take [146 ns](apply-path.md). Each of 10,000 sessions
also costs a signature and a key agreement, 2.5 s in all. So no single thread can reach it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Only decrypt on other threads | The session digest decides which entries apply, so its 105 ns would stay on the subscriber's thread |
| One subscriber per checkpoint interval | Each needs all 10,000 keys and a checkpoint, and buffers 32 MiB. Pauses, session events, generations and `catch_up` would need a second implementation |
| **Partition the clients.** Each worker runs the state machine for its clients, ahead of the subscriber's own, which reuses the digests, signature checks and plaintexts | The subscriber's state machine still makes every decision |

A worker's state can differ from the true one, for example in when a lease expires. So a result is used only if its bytes, its previous digest and its sequence
number match; otherwise the subscriber computes it. The workers also return their key agreements, or the subscriber would stall for 1.6 s on reaching the live log.

Workers run only during a replay of the history, where the learner already buffers a few MiB. A live batch would wait for their wake-up. One subscriber of a process
has them at a time, because a gateway runs a subscriber for each lagging reader. If they do not answer for 2 s, as after `fork()`, the subscriber continues alone.

## Results

**The target is not shown.** No run had an idle machine and a history of the full rate.

| Measurement | Million entries/s |
|---|---|
| `fenceline-apply-bench --filter replay`, without a network, beside 20 busy threads; two runs, after 0.69 and 0.77 s for the openings | 5.9, 5.0 |
| A history of 5,000,000 orders written at 100,000/s, on a saturated machine, without the openings. One thread | 1.5, 1.5 |
| The same with workers, as first built | 0.6, 0.6, 0.6, 0.8 |
| **With a reserve of history** | 1.8, 1.7, 2.0, 2.2 |

The openings of 10,000 sessions took 2.6 to 2.9 s on one thread there, and take 0.9 s with workers. The subscriber's own thread then needs about 280 ns per entry on that machine, of which a third are
misses on the clients' state. Huge pages for the whole heap saved about a tenth.

**What failed.** I assumed that the learner's read-ahead of 2 MiB would keep the workers ahead, and the benchmark feeds them that way. But a round of the event loop reads about
50 KiB, and the learner delivered all that it had before the next one. So the subscriber waited for the wake-up of four threads at nearly every segment, and on a busy machine
it was slower than one thread. A poll now delivers only 16 KiB while less than 1 MiB is buffered. A mirror's subscribers lack that reserve.

A memory node reads the history in serial steps of 256 KiB with direct I/O, which may be the next limit.
