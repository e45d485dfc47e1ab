# One definition of P5

**Problem.** Three checkers had three definitions, and each passed runs that broke the promise.

| Checker | Hole |
|---|---|
| Benchmark | It timed only gaps between any two acknowledgments. On an overloaded machine, `crowd_failover` left 74% of its orders unacknowledged, with a longest gap of 373 ms and no violation |
| Simulator | It stopped the load, and only then started one timer for all clients |
| Black box | It trusted a list of outages, and did not count the orders that it never submitted |

`tools/checker/availability.h` replaces all three. The longest part of a wait that lies within one period of tolerated
faults must not exceed 5 s.

## Choices

- **An order's timer starts when the library accepts it.** From the scheduled time, every overload workload would
  break P5 by design. Held orders are counted instead, and the gap check stays, so a library that accepts nothing fails.
- **Waits are reduced by their end time**, to the longest of each millisecond. The periods are known only after the
  run, and 180 million waits do not fit in memory. Dropping only the waits that another one contains would be exact,
  but in a FIFO queue no wait contains another.
- **A simulation counts from its start**, unless the scenario calls `end_outage`. Letting `heal` restart the timers
  would have needed fewer edits, but would also excuse waits under tolerated faults. The simulator does not derive
  outages, so it judges nothing before the last `end_outage`, and a random run only from the end of its faults.
- **The simulator numbers orders by their index** for the shared history checker, since a restarted client reuses
  order numbers. The black-box safety checks stay separate on purpose, as an independent reading of the promises.

## What the stricter checks found

- With 260 ms between replicas, 40 ms to the memory nodes and 2,000 orders/s, a read waited over 12.6 s and an order
  8.9 s under a stable leader (`ConsensusScenario.OpeningSlower*` with its load left running, at `ebf0f17`). Four
  clients left an ingress 62 times, and the leader ran 123 history replays.
- With processing costs, loss, up to 60 clients and receive windows, seeds 1 to 200 took 77 s of CPU time against 72 s.
  Of seeds 1 to 1,000, five failed, all through the simulator's own assumptions: the operator took client 8 for unused,
  and the lease check expected a client that had restarted as read-only to renew its old session.

## Saturated machines

`tests/black_box/run_saturated_check.py` is a rewrite of [the earlier emulation](reads-behind-a-backlog.md#reproduction),
with two load machines and no cost per byte, so its figures do not compare with those. A user-space tunnel is used because
no queueing discipline charges CPU time per packet.

Its one run so far had 2,000 clients, 10,000 orders/s and faults of 2 s, on a machine shared with builds at a load average
of 30 to 53. No safety check failed. After the leader's crash an order waited 14.1 s, a session 15.7 s and a read 16.0 s.
The pinned cores were not idle, so this shows that the tool works and the check can fail, not what the system needs.
