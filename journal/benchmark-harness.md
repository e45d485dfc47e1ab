# The benchmark and the real-process fault tests

## Checking a history that does not fit in memory

A ten-minute run at peak has 180 million orders. One record per outcome (48 bytes) and one per
delivery (40 bytes) would take 16 GB, and first touches of memory are slow enough on the test
machine to show in the latency being measured.

So the checker streams. A payload is a function of the seed, the client and the order number, and a
subscriber recomputes it. An order stays in a hash table only until both its outcome and its
delivery have arrived. Subscribers are compared through a 32-bit fingerprint per slot, the only
state that grows with orders (720 MB in ten minutes). One digest per block of slots would be
smaller, but could not name the slot that differs. Gaps come from 32 bytes per millisecond, because
records from several threads arrive out of order.

Known weakness: P3 is checked on samples of the memory nodes, and every opening trims the sealed
logs within milliseconds, so a sample rarely sees one. The L1 test below is the real check of P3.

## The generator

Every thread computes the whole arrival schedule and keeps its own clients' orders. That repeats
work (the schedule was 12% of all CPU samples at 8,000,000 orders/s on 8 threads), and makes the load
independent of the number of threads and load machines. Against the echo server, 16 clients
were acknowledged 7,826,000 orders/s of 8,000,000 offered in one 3 s run on a busy machine.

The first generator spun with a zero timeout. It now uses the library's adaptive polling, which
yields to server threads that are woken on its core and sleeps under contention. One pair of runs
on an oversubscribed machine gave a p50 of 638 ms before and 172 ms after; that is too noisy to be
more than a hint.

## 15,000 clients

Two runs of `crowd_failover` had gone wrong without an explanation: one exited with code 2, and one reported 100% steal.
The process had no descriptor left. With 2,000 clients, two leader kills and `ulimit -n 2560`, `2706372` exits with "the
leader is unknown: no queried node answers". And when `/proc/stat` could not be opened, both counters read as 0, so
both unsigned differences were close to 2^64. That is now an error.

| Option | Verdict |
|---|---|
| No standby connections when the limit is low | what it did. It measures another client, and a failover still opens more links |
| Several generator processes | rejected on paper: records and commands would need a protocol between processes |
| `unshare(CLONE_FILES)` in each generator thread | chosen. The thread must also close its connections. Used only when needed, because TSan assumes one table |

`one_gateway` and `gateways_2m`, which other entries name, never used the gateway. They are now `one_client` and
`few_clients_2m`.

## Partitions

| Option | Why not |
|---|---|
| Network namespaces, or a packet filter | needs root, and tests must run for any user |
| A drop filter on the node's sockets through `pidfd_getfd` | needs ptrace permission, and misses new outgoing connections |
| A proxy inside the benchmark process | 2,000 clients with 5 links each would need 30,000 descriptors in one process |
| One proxy process per node | chosen |

The first three were rejected on paper. Each node gets its own cluster file, in which its peers'
host is a loopback address that identifies the caller (127.0.1.x), so the proxies need no extra
ports and no TLS. A cut link holds its bytes and delivers them on healing, so a partition and a
delayed write are one mechanism.

The limit: the proxy's kernel acknowledges the bytes, so `TCP_USER_TIMEOUT` and retransmission
backoff are not exercised. Only a cut between real machines tests those.

## L1: 50,000 ghost writes

`tests/cluster/ghost_writes_test.cpp` holds 50,000 one-entry writes per memory node in the proxies.
Three things stood in the way.

1. The new leader's opening trims the sealed logs, which leaves no digest to compare. The test cuts
   the links between replicas, so they can fence but not certify.
2. With the leader's window at 50,000, only 9,742 writes were refused. The leader keeps writes back
   while a link has 1 MiB queued, and drops them once deposed. The test now waits until the proxies
   hold everything before it pauses the leader.
3. When clients learned to pace entries under latency, 50,000 orders became about 2,000 entries. The
   test now submits within one round of the event loop, in which time does not advance.

## What the tests found at peak

All of these are single runs on a 32-core machine that was shared with builds and other tests.

- **Reads that never recover.** With a replica paused for 60 s, 3,821 of 226,161 reads were
  unanswered when the test ended. The explanation comes from reading the code: a client had 16 reads
  in flight, and the busiest issues 165 a second, so it falls behind at 100 ms of latency. About a
  second behind, its reads miss the replicas' cache of recent entries, and replays from history are
  too slow to catch up. With a window of 128 the test passed. The cliff still exists, at about
  800 ms of sustained latency.
- **RSS growth across failovers.** See `heap-growth.md`.
- **Unexplained: 7.45 s without an acknowledgment after a 60 s partition**, against a limit of 5 s,
  and 4,334 of 18.9 million orders still pending a minute later. Batches were being decided within
  a second of healing, and no safety check failed. The load average was 75. The unchanged test
  passed at a load average of 33, with the larger read window. In that run the clients used 5.5 cores
  during the partition, one proxy grew to 165 MB, and the leader's RSS reached 921 MiB after
  healing. Working off that backlog without enough CPU is the likely cause, but it is not confirmed.
  It did not recur. After a 30 s partition at a load average of 23 to 44, acknowledgments flowed in every
  100 ms from healing on, and the leader reached 554 MiB. On separate machines, the longest wait after a 60 s
  partition was 2.5 s.
- **A correct leader was deposed beside two `false_ack` followers** at a load average of 51. One path to
  that is fixed: a follower's invalid MAC caused a direct confirmation, which started the client's
  withholding timer. If the next entry's direct attestations overtook its acknowledgment 1.5 s later, the
  client complained. `AcknowledgmentTest.FollowersInvalidMac*` reproduces the complaint; the
  original run was not repeated.

With every timeout 100 times too tight, `peak.json` was acknowledged at 298,000 to 301,000 orders/s
in each second, with 2 aborts and no leader change. Offered 6,000,000 orders/s for 5 s, the cluster
acknowledged 2.2 to 2.7 million a second with no abort or leader change; the p99 of the quieter half
of the clients was 304 ms, against 14 s overall.

## The fault tests at peak

The first whole run of `scripts/test-faults-at-peak`, at `68e2a6a`, passed 84 of 91 tests in 21 minutes. Six gateway
tests lacked their npm package, and one test took a client of the peak load for an unknown one. All seven passed
after `64b7adc`, run separately.

Earlier runs shared the machine, at a load average of 50 to 80, and three tests failed that pass on an idle one.
After the 60 s partition, 2.7 of 20 million orders were still waiting when the drain timeout ended. Under a slow
leader, one order took 7.6 s. The loss of four replicas and two disks had not finished after 75 s.
