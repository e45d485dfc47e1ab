# Making liveness failures visible in the simulator

**Problem.** On separate machines, orders waited over 5 s and the leader's machine saturated, while every
simulator test passed. Computation was free, runs had at most 5 clients, and the load stopped before recovery was timed.

## The cost model

`tests/simulation/machine.h` gives a process a core thread, a client thread and a network interface, each a
first-in first-out queue. A socket call costs 9 µs, the figure in [socket-layer.md](socket-layer.md). The other
costs are estimates. Signatures cost nothing, and an overloaded machine drops no packets, so the model is optimistic.

Costs are off by default and draw no random numbers, so existing seeds keep their traces (compared for seed 7).
A round visits only the sockets with pending work. A scenario with 2,000 clients took 18 to 36 s on a busy machine.

## Results

`liveness_target_scenarios_test.cpp` knows no message type, so the same scenarios ran on both client sides. It was
written without reading the new one. One seed each; the limit of a wait is 3 s.

| Scenario | With escalations and complaints (`b8a5c19`) | First version with ingresses |
|---|---|---|
| The leader and its successor are cut off from 2,000 clients | an order waits 4.9 s | passes |
| 3 + 3 nodes return from a power cut, 2,000 clients | passes | passes |
| 300,000 orders/s from 2,000 clients; limit 50 ms | p99 of 150 ms | passes |
| The leader of 2,000 clients crashes | passes | passes |
| Two leaders in a row ignore 600 clients and delay replicas by 350 ms | 3.4 s | passes |
| A leader delays all clients but one by 15 ms | p50 of 16 ms against 1 ms | passes |
| The same with 240 ms | 530 ms against 1 ms | passes |
| A forged entry is repaired | subscribers see a close | passes |
| A client with 100 ms of round trip | p99 of 448 ms | passes |
| The leader is stopped 70% of the time | it stays | passes |
| A client's links stay open and forward nothing | it never redials | passes |
| 20 clients saturate the one replica that they reach, at 200 Mbit/s; one sends 8 kB orders | some commit nothing | **1.9 times the mean share** |

The power cut and the crash do not reproduce the failures of real machines, which occurred at 300,000 orders/s,
the latter with 15,000 clients. These scenarios offer 10,000 orders/s to stay short.

**Dropped:** the scenario of stalled links for a subscriber. It fails with both client sides, because the fix is the
transport's [heartbeat](link-heartbeats.md), and the simulator replaces the transport.
