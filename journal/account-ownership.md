# Which process of a client has the session, and what is a repeat

## The problem

Two processes of one client can be connecting at once: a former one that was paused or cut off, and its successor. Release 0.3.0 let the
"newer" one win, by start times in the openings' nonces. Seven fixes refined that comparison, and two known issues remained: an old process
could supersede its successor and commit the same orders again, and the newest process could be rejected. The documents promised exactly-once
across a restart on top of it.

Simulator seed 5007095 of that release showed the second issue with no concurrency at all. A debugger gave the values:

| Time | Event |
|---|---|
| 3.247 s | The clock of the client's host steps 601 ms ahead |
| 3.317 s | A process starts and signs an opening. Its nonce has 3.339 s on the replicas' clock, and a host offset of 579 ms |
| 3.881 s | The host loses power. Its clock is corrected |
| 3.889 s | The successor starts, and resumes |
| 4.337 s | Its first status shows the predecessor's session, with an age of 0. By the host's clock that process started at 3.918 s, so the successor closes |

No order was lost or repeated, but the only live process was told that "another process opened a session".

## No rule can order two processes by their start

Take a process P that has sent nothing, and a process Q of the same client whose session is open.

- In execution A, P starts at 0 s, and its virtual machine is paused at once, with all its clocks. Q starts at 1 s and delivers an order. P continues at 2 s.
- In execution B, Q starts at 1 s and delivers the order. P starts at 2 s, on a host whose clock is 2 s behind.

P reads the same clocks and receives the same bytes in both, and so does every other process. In B, P must take the session, or a client could never restart on
a host with a slow clock. So it takes it in A too. If its order has no identity, it is new in B and a repeat in A, and nothing distinguishes the two. A rule
that refuses P in A rejects the newest process in B. Both known issues are this one pair.

## The decision

The log's order decides who has the session, and order numbers decide what is a repeat.

| Client | A lost opening | The clocks date the latest session's process later |
|---|---|---|
| It has `first_order_number`, or resumes | tries the next number | ignored |
| Any other, or with `has_waiting_orders` | refuses its orders and closes if it holds any | refuses its orders and closes |

A client of the first row repeats nothing whenever it opens, so it needs no clock. That fixes seed 5007095. For the second row the comparison stays as the
safest default: a false refusal costs a new connection, and a false opening costs a duplicate. It no longer grants a second opening, and its error says that
clocks decided. `fenceline submit` resumes and then sends its whole input whatever it learns, which is why `has_waiting_orders` exists.

`start_time`, `max_start_time`, the record of a poller's own openings and the rule for times in the future served only the gateway's dating of logins, and are deleted.

The price: a paused former process of the first row can now take the session from its live successor, which has to connect again. And a restarted process with
queued, unnumbered orders is refused if its crashed predecessor's opening commits first, although that one is harmless.

| Not chosen | Why |
|---|---|
| Keep the comparison for clients that resume | It protects no order there, and it refuses live clients, as in the seed |
| Drop the comparison altogether | A plain `submit` that was paused during an outage would repeat its input even with correct clocks, which 0.3.0 prevented |
| One opening for numbered orders too | The late opening of a crashed predecessor would fail a restart that is safe |
| Skip by number alone, without reading payloads | A wrong first number would silently drop new orders |

## Comparing the payloads

The replicas link each entry to the client's previous one, so a client can only walk backwards, while it repeats forwards.

| Option | Reads | Memory |
|---|---|---|
| Walk for the slots, then read each slot | every entry at least twice, and the second pass asks for up to 127 slots of one entry at once | 24 bytes an entry |
| Walk once, and keep the payloads | once | the whole work |
| Walk once, and keep a slot and 64 bits of a keyed SipHash (chosen) | once | 16 bytes an order |

Only the last was built. The walk runs as a read, so that a long one delays no other client's opening.
On a loaded host, `submit` delivered 200,000 short lines in 0.31 s, and two repetitions of them took 0.37 s and 0.43 s, with the same output.

Three details were not obvious:

- No new order may leave before every repeated one has matched. Otherwise a wrong input would append its tail to another input's orders.
- A refused order leaves a gap, and a gap cannot be repeated, since its number is used and its payload unknown. So with numbers a timeout reports `kUnknown`
  and never refuses. Closing the client at its first refusal would work too, but needs a second rule for orders that are not yet compared.
- An order that is not yet compared cannot be reported as refused, because the predecessor may have delivered it.

The example matching engine keeps its own scheme, which is exact without clocks too: it opens a session, and counts its delivered reports in the stream. Unlike a first order number,
that also works when retention has removed a crashed publisher's last entry and void slots have raised the bound on its number.

## Tests

`NumberedOrdersTest.*`, `RepeatedWorkScenario.*` (30 processes for each of 24 seeds, with pauses, crashes, clocks wrong by up to an hour, leader restarts and a voiding
ingress) and `library/paused_machine_repeats_no_numbered_order` cover the numbers. `ClockOffsetTest.NoClock*` and `SessionFailureTest.StepOfTheHostsClock*` cover the rule for openings.
The latter two failed when the clocks again decided for every client and every lost opening was repeated. `NumberedOrdersTest.DifferentPayload*` failed without the comparison of payloads.

A black-box run of 25 s raced `submit --first-order-number` processes on the same input, with 133 pauses, 64 kills and 55 overlaps. It found no violation in 24,740 slots and 278,978 acknowledgments.
