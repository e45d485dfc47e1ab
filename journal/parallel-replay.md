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

`fenceline-apply-bench --filter replay`, without a network, beside 20 busy threads: 5,900,000 entries/s, after 0.69 s for the openings.
