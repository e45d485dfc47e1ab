# Shared links

[A later entry](client-cost.md) reduces the cost per order.

## The problem

Each client had its own TLS links, so a gateway paid two handshakes per member, and a system call per order in each
direction. One thread with 2,000 clients needed 3.7 s to open their sessions, and 52 µs of CPU per order.

## Options

Only the last one was built; the others fell to the cases named.

1. **A gateway key that speaks for its members.** An ingress would charge and answer a client whose key nobody had
   proved, and revoking a member would not end its reads.
2. **An anonymous carrier.** Anyone could hold a link and read a replica's metrics, so it needs new limits and timers.
3. **A client identifier in each message.** Every per-link table of the ingress and the client would change.
4. **Channels below the cores.** A registered client dials, and turns its link into a carrier. Each client proves its key
   with a MAC over the replica's challenge and the channel identifier, under the key of that client and that replica.
   Both sides need that key anyway. A liar that relays another replica's challenge gets a MAC under the wrong key.

The cores did not change, and the simulator's lies act on channels as on any link.

## Cases that shaped it

- **The dialing key is revoked.** The carrier stops being that client's link when its first channel opens. If the handshake
  itself is refused, only that client fails, and the next one dials.
- **A dead link.** A client replaces a silent link, but idle channels would keep the carrier open. So the carrier fails
  when a channel request gets no frame for 1 s.
- **Backlog.** 200 clients with 100 kB each exceed a link's limit of 16 MiB. Beyond 256 KiB, frames wait in per-channel
  queues that are served round-robin, and each core sees only its own queue as its backlog.
- **A burst of logins.** A replica's first key agreement for a client runs on the core thread, so a poll does at most two.
- **Idle clients** send no status request and no probe, so nothing had to be aggregated.

## Measurements

One client thread and all ten nodes on one heavily loaded 32-core machine, so elapsed times are rough. Each round submits
one 64-byte order per client and waits for all, for 200,000 orders in total. CPU is that of the client process.
The runs of 2,000 clients alternated, and own links used only TCP.

| Clients | Links | All ready (s) | CPU until then (s) | CPU per order (µs) | Round after a leader kill (s) |
|---|---|---|---|---|---|
| 2,000 | own | 3.69, 4.68, 8.15 | 3.59, 4.37, 5.06 | 52, 60, 70 | 0.13, 0.16, 0.30 |
| 2,000 | shared | 1.44, 2.44, 2.61 | 1.20, 1.53, 1.81 | 4.4, 8.0, 7.7 | 0.03, 0.06, 0.08 |
| 19,800 | shared | 17.9 | 16.5 | 14.6 | 0.99 |

With shared links, `Client::connect` takes about 80% of the start's CPU: it does six key agreements, and costs 0.5 to 0.7 ms.
The cost per order at 19,800 clients was not profiled.
