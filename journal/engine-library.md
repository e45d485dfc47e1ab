# The engine library

## Problem

The example engine had 335 lines in `main.cpp` and 198 in its publisher, around an order book of 225. Several earlier bugs were in that
plumbing, most about which session events a snapshot contains. Its standby waited for the publisher's lease, so a crash left members
without reports for 10.5 s. The example now has only its order book and an option parser.

## The position

A consumer saved four values, and could still get the session events of one batch twice. The example therefore kept its cancellations
reversible, and the Python subscriber compared hashes of repeated events. A generic library cannot revert an application's effects, so
the position had to be exact. A fifth value, the number of delivered events of the last batch, was enough: the decoder already
counted them for its own restarts. That deleted both workarounds.

The price is that a digest names a point by its slot and the number of later events, and no longer by the slot alone. For comparing
running copies, the library logs digests directly after chosen slots.

## Takeover

| Option | Result |
|---|---|
| Wait for the lease | 10.5 s. It stays, as the bound on a timeout that has doubled often. |
| Measure the timeout in log time | Rejected on paper. A quiet log states its time only twice a second, so one waiting fill could take 0.7 s. |
| Measure it on the local clock | Rejected on paper. After an outage or a pause of the standby, it has expired without evidence against the publisher. |
| Local time, counted only when a batch arrives, and at most a quarter of the timeout per batch | Chosen. Heartbeats drive it in a quiet log. |

A standby also catches up before it opens, so a lagging copy does not depose a working publisher. Without the doubling, two simulated
copies that need 2 s from their opening to their first message supersede each other for ever (`engine_timeout_never_doubles`).

The first design computed the next message from the order number that the opening reports: the published count, plus that number, minus
the last number seen. It is wrong if the numbers have a gap, which a resumption after retention can leave. The publisher now waits until its
stream shows that number, or has passed the opening. That needs no arithmetic, and normally no wait. A session must also be of the stream's
generation: otherwise a copy that is cut off from the memory nodes during a restore publishes the abandoned history's fills.

## Snapshots

| Option | Stall, with 100,000 resting orders in the example | Decision |
|---|---|---|
| Encode and write on the engine's thread | 221 to 277 ms of CPU time for the JSON alone | Longer than the takeover timeout |
| `capture_state` copies; another thread encodes, hashes and syncs | 7 to 19 ms | Chosen. An application that supplies only `save_state` stalls for that call. |
| `fork` | Not measured | Rejected: the host's other threads can hold locks that `save_state` needs |

A restore can go back any distance, and the application cannot undo events. A fixed number of snapshots covers only minutes, so they thin out
with age: a multiple of 2^k stays for 4 × 2^k writes. The gaps can exceed the history in an old backup. The engine then reads the mirrors' archive,
which the exact position made a change of about 30 lines.

## Timers

A timer fires before the first event at or after its deadline, so its order among the events does not depend on when a copy notices the time.
A copy may therefore fire it as soon as any batch shows that time. The exception is a restore: the closes of a new generation have the time of
the last kept batch, so they precede a timer that fired on abandoned time, although no slot or event was abandoned. `pin_log_time` makes that batch
part of the position (`engine_keeps_abandoned_timer`).

## Figures

`fenceline-engine-bench` on an idle 32-core AMD EPYC machine, three runs each, with at most 0.54 s of steal time per run. A delay runs from an order's
scheduled send to its report at a subscriber. Every run delivered each report once, with equal digests.

| Load | Delay without a fault, p50 by second | Longest after a kill | Longest in a pause |
|---|---|---|---|
| C++, 300,000/s, every order filled, then a restore | 1.5 to 2.2 ms | 220, 224, 224 ms | 224, 222, 228 ms |
| Python, 150,000/s, every order filled | 1.5 to 2.0 ms | 221, 222, 220 ms | 217, 218, 216 ms |
| C++, 1,000,000/s, one in ten filled | 7 to 204 ms; the maxima were 127, 294 and 239 ms | | |

On a machine with 41 other runnable threads, the first row had 255 ms after the kill, 352 ms in the pause, and 379 ms in a second without a fault.

At 1,000,000/s the engine keeps up, but its thread is saturated. Nearly every order is its own entry there. A profile has about a third in the example's
`std::map`s and their allocations, under 2% in the engine layer, and most of the rest in decoding entries. The decoder's worker threads had only 2% of the samples. A
replay, which uses them throughout, applies 2.1 million orders/s, so using them on a busy live stream is the next step.

## Python

CPU time of the engine's thread per order, replaying 1,000,000 orders and as many reports on a busy machine; six alternating runs.

| Application | With pybind11's dispatch | With `METH_FASTCALL` |
|---|---|---|
| Empty `apply_order` | 350 to 394 ns | 278 to 393 ns |
| One `send_message` per order | 808 to 953 ns | 411 to 518 ns |
| The benchmark's order book | 2,726 to 3,099 ns | 1,835 to 2,402 ns |

The expected gap was the call into Python and its record. It was the call back: pybind11's dispatch, with its hash lookups of types, took longer than all
the rest. `EngineOutput` now uses the C API, and takes only positional arguments. What remains is mostly the application's own code.
