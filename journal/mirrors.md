# Mirrors: consumers that do not load the commit path

## The problem

Each subscriber of the memory nodes holds five links, and makes each node send one more report per batch. Eight of them doubled the
p99 of trading, and 200 multiplied it by eight. An archive and a standby site also need a server that stores the decided log without voting.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What does a mirror look like to a subscriber? | A memory node with a quorum of one; or its own five messages | Its own. A mirror has no epochs, digests or echoes to show, and faking them would tie it to the consensus rules. `LogSource` hides the difference from the subscriber and from a downstream mirror, so chains cost no further code |
| Which store? | `NodeState`, as a backup once did; or `Store`, `HistoryIndex` and `RecordReader` under a snapshot of its own | The second. `NodeState` forgets the batches after the last checkpoint at a restart, which in a quiet log are hours of orders, and it cannot go back to a shared prefix |
| Which record holds a batch? | The backfill's record, by batch number; or a register whose epoch is the generation | The register. After `accept-loss` a batch number occurs twice on the disk, and only the epoch tells a scan which one is valid |
| How do running nodes learn of a mirror? | A registry change; one key shared by all mirrors; or the operator's signature in the handshake | The signature. It needs no quorum and no restart. Its price is that the nodes cannot revoke the key, which reads only ciphertext |
| Flow control | Stop reading the socket; or a credit window | Credit. A paused subscriber still reads statuses, so it sees a new generation and a dead mirror at once |
| When may a mirror serve? | While its own barrier passes; or while a majority answers its pings | Pings. With barriers, a mirror that catches up for ten minutes would serve no history either. The barrier decides only whether it is *current* |
| When does a consumer move? | Try the next mirror after a timeout; or dial all others and keep the old link until one is better | The second. The wait does not grow with the number of dead mirrors, and an outage of the cluster makes nobody rotate |
| Default retention | None; a fixed size; or what the source keeps | The source's. It stops at a lost range, where the mirror can have the only copy |

A consumer is a position and one request of each type. The recent batches are in RAM once, for all consumers. In the simulator, a
stopped consumer of a log of over 500 KiB left under 100 KiB queued.

## Measurements

Commit 03a34d99 on an idle machine with 32 cores, on disk, 10 s each, alternating. The values are milliseconds: the median of three runs, and the worst.
No run had a violation. Steal was at most 0.3%, except 1.0% in the worst run without mirrors.

| Workload | Acknowledgment p50 | Acknowledgment p99 | Direct subscriber p99 | Mirrors' subscribers p50 | Mirrors' subscribers p99 |
|---|---|---|---|---|---|
| `fan_out` without mirrors | 1.1 (1.7) | 2.7 (17.7) | 2.3 (16.6) | | |
| `fan_out` | 3.1 (4.1) | 10.8 (24.2) | 8.8 (23.5) | 6.6 (8.2) | 75 (109) |
| `fan_out --consumer-cores 12` | 2.6 (3.4) | 12.8 (15.5) | 9.7 (11.2) | 7.2 (57) | 317 (663) |
| `fan_out_200` without mirrors | 0.62 (0.63) | 1.1 (1.1) | 1.1 (1.1) | | |
| `fan_out_200` | 0.90 (0.94) | 3.4 (3.7) | 2.9 (3.0) | 5.5 (6.8) | 13 (20) |
| `fan_out_200 --consumer-cores 14` | 0.83 (0.94) | 2.8 (5.2) | 2.3 (3.6) | 4.5 (4.6) | 22 (39) |

**Both targets are missed**: trading's p99 is 4.0 and 3.0 times that without consumers, where 1.25 is allowed, and the consumers are 67 and 10 ms behind the
direct subscriber, where 3 is allowed. We did not run 32 or 200 direct subscribers on this commit, so the gain over those is not measured either.

What we know of the cause comes from profiles on a shared machine, in memory, at earlier commits:

| Observation | Value |
|---|---|
| The 32 subscribers at 300,000 orders/s | 9.8 cores, or 1 µs per order each, including the benchmark's checks |
| The 200 subscribers at 20,000 orders/s | 7.8 cores; the largest parts are system calls and decryption |
| A mirror with 16 consumers at peak | about 0.5 cores |
| The nodes beside those 32 subscribers | 10 cores instead of 16: they stop polling when other threads wait for their cores |

So the consumers' own work nearly fills the machine. Giving them 12 cores of their own did not help trading, which then has 20, and their own p99 rose.
The runs do not separate that contention from the mirrors' writes to the same disk, or from the two extra watches. The next measurements should: mirrors
without consumers, both workloads in memory, and consumers on a second machine.

With 100 consumers a mirror sends every 2 ms, which alone uses most of the 3 ms. On the shared machine that interval gave the consumers a p99 of 6.1 and 7.1 ms, against
7.4 and 36 ms at 1 ms, in single runs that also differed in their scheduling. Several sending threads would allow the shorter interval.

At 2,000,000 orders/s from 16 clients, in memory, for 4 s, two subscribers behind two mirrors had a p50 of 3.1, 3.4 and 12.5 ms and a p99 of 34, 36 and 344 ms. The direct
subscriber had 1.7, 1.5 and 145 ms, and 54, 41 and 325 ms. Orders with one entry each, as in `sessions_2m`, were not run with mirrors.

## Wrong guesses

- The first 100 ms with 200 subscribers have a p99 of 7 to 10 ms. We blamed 400,000 key agreements, and nearly wrote a prefetch for
  them. A subscriber already computes each at the session's opening.
- `SCHED_IDLE` for the benchmark's consumers should have protected trading. Its p99 stayed at 6.5 ms, and the direct subscriber's rose
  from 5 to 112 ms. They share a process, so a starved thread that holds a lock is the likely cause; we did not trace it.
- Keeping the consumers off the cores that polling threads claim helped at 20,000 orders/s (p50 from 160 to 106 µs, with the send interval doubled
  too), and not at peak: under contention the nodes stop polling, and then claim nothing.
- `get_first_retained_slot` first came from the selected mirror's last status. After a refusal no mirror is selected, so the value was
  five seconds old, and retention had passed it. It now comes from all connected mirrors.
