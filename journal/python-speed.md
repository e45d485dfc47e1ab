# The speed of the Python package, and of connecting thousands of clients

## Problem

`commit_all` carried 260,000 orders/s, where `fenceline submit` carried 1,560,000. For each order, Python code validated the payload,
called the native module, kept two dictionary entries, and built an `OrderOutcome` from a tuple. 5,000 `AsyncClient`s on a busy machine
missed their 60 s timeout while they connected.

## Design

The native module now holds the payloads of one call (`OrderGroup`), submits them in one loop, and creates the named tuples itself.
No Python code runs in those steps, so a signal handler cannot interrupt them, and the Python layer lost its recovery code for that.
Outcomes are queued only if `on_outcome` is set. Records are hidden from the garbage collector, since they are in no cycle.

## Measurements

One run each on a loaded 32-core machine, with 200,000 orders of 40 bytes, an `on_outcome` callback, and connecting included.

| Orders/s | Before | Native records |
|---|---|---|
| `Client.commit_all` | 256,000 | 837,000 |
| `Client.submit` | 47,000 | 48,000 |
| `AsyncClient.submit` | 79,000 | 101,000 |
| `Subscriber` | 489,000 | 1,254,000 |
| `AsyncSubscriber` | 411,000 | 916,000 |

With 1,000,000 orders and no callback, as in the published table, `commit_all` now takes 684 ms (median of three, worst 701) instead of the 3,869 ms that an
idle machine had shown. `fenceline submit` took 689 ms in the same run, so the cluster is now the limit.

I had guessed that system calls bound `submit`, since it polls once per order. The profile showed 8% in the kernel and 67% in the
interpreter. So `submit` now tries the native client first, and creates its waiting state only under back-pressure. CPU time per order:

| | Before | After |
|---|---|---|
| `Client.submit` | 21.7 µs | 10.7 µs |
| `AsyncClient.submit` | 10.5 µs | 2.8 µs |

`Client.submit` still polls each time. Polling less often would leave the last order of a burst to the background thread, for up to 10 ms.
An `AsyncClient.commit` in a task of its own costs about 60 µs with 20,000 tasks, and was not profiled.

## Connecting 5,000 clients

An [earlier entry](bug-many-async-clients.md) suspected timeouts that feed on each other. They do not: with a third of a core the clients needed the
same 16 s of CPU as with a whole one. The cause was the work itself, 60% of it in libsodium.

| Change | Why it was wasted |
|---|---|
| Remember the last conversions of public keys to X25519 | Each client converted the same six keys, which costs as much as the key agreement |
| Remember the last checks of key attestations | One signature answers many clients |
| Compare `cluster.toml` with the loaded copy | Each client hashed its 400 KB as a dictionary key |

The three were measured together, one run each. Shared links already [shared their attestations](client-cost.md).

| CPU seconds | Before | After |
|---|---|---|
| Constructing | 7.3 | 3.6 |
| All ready, shared links | 8.8 | 4.7 |
| All ready, own links | 20.8 | 16.0 |

On own links, 55% of the rest is the 10,000 TLS handshakes. With a third of a core, all were ready after 43 s.

## A side effect

The test that interrupts a subscriber with signals began to fail, because the garbage collector now ran at other moments. It ran the Python
callback of a `WeakValueDictionary`, in which the interpreter discards a `KeyboardInterrupt`. The package's caches no longer have such callbacks.
