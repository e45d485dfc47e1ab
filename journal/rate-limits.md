# Rate limits and suspensions

## The problem

In a trial as an exchange, one member sent 900,000 orders/s and pushed everybody's history out of retention in 5 s. No metric named it, and the
only way to stop it was to revoke its key for good.

## Who waits

The design said: the ingress delays the excess and tells the client so. Telling is the hard part, because a client leaves an ingress that keeps
an order for 500 ms, and that timeout is its only defence against censorship. Only the last option was built; the others failed on paper.

| Option | Why not |
|---|---|
| The ingress delays, and says nothing | A client with 256 entries in flight at 100 orders/s times out for ever, and each move costs a signature check on every learner |
| The ingress says "throttled", and the client extends its timeout | A liar says the same, and censors for as long as it likes |
| The state machine skips entries beyond the limit, by the log's time | It would hold with a lying ingress too. But a skipped entry breaks the session's digest chain, so each costs a move; the log's bytes are spent anyway; and every learner pays on the apply path |
| **The client reads its limit from f + 1 replicas and paces itself; the ingress enforces 2% above that** | Chosen |

The ingress's message is thus only a hint to read the status. A waiting order is unsealed, so a timeout or a suspension refuses it
instead of leaving it unknown. Its ingress timeout starts when the allowance covers it, which the client computes alone. When a limit
arrives while entries are in flight, the client moves to the same ingress, which recalls them.

## Buckets without debt

An entry holds up to 256 orders, and an order can exceed a second's bytes. The usual bucket admits such an entry and goes into debt, which
another ingress would have to learn of. Here tokens accrue first, and only the *remainder* after a charge is capped by the burst. A bucket is then one
time: when it was empty. Every replica applies every entry, and a move follows all of the session's earlier entries in the log, so a new ingress
starts the bucket at the client's last order. Moving gains nothing, and needs no message between ingresses.

A bucket that starts empty at each move would be simpler. But a client moves after 5 idle seconds to prove the log's time, so each
such order would wait a whole token.

I expected a flood to stop at the limit at once. A test of a client that had never traded showed 227 orders/s over 2 s under a limit of 100: the
first entry, of 256 orders, was covered by its idle time. That is the price of having no debt, and is at most one entry for each idle period that paid for it.

## Suspensions

The state is one set of identifiers, or its complement. A halt is then a few bytes however many clients it covers, includes later
registrations, and `--except` is set algebra. `accept-loss` uses the same algebra to repeat only the part of a logged change that no
later one overrides. A separate halt flag would let `resume-client --all` spare earlier suspensions, at the price of two kinds of state and a
`resume-client --client N` that sometimes does nothing. The commands print the set before and after instead.

The status says whether the *latest session* ended with a suspension, besides whether the client is suspended. Without that, a client that was
cut off for a whole halt would report that another process had superseded it, or open again and send its old orders.

The ordinary `admin` path first reads every node's status, which takes a second if one hangs. A halt asks only the replicas and continues at
the first f + 1 that agree. With a replica and a memory node stopped, it was in the log 51 ms after the command's start, on a busy machine.
Closing the sessions one by one would take quadratic time in the lease table, so one pass updates it; I found that by reading, and did not time it.

## Rates

Each replica counts every client's orders in 16 bytes, by the second of the log's time. Counting in the shards would have kept it off the apply
path, but a liar could then hide its own clients' floods, and the start of a bucket needs the last order's time anyway. The metrics name the three
highest peaks of the last minute, since a series for each client is too much for 10,000, and a scrape every 15 s misses a flood of 5 s.

## Measurements

`docs/guides/limits.md` has the figures. Each is one run beside about 17 other runnable threads. The run without a flood was slower than the one with a
limited flood, so the noise exceeds the 25% that the others' p99 may rise; they show only that the limit removes the factor of 25 to 40. The
halt command alone took 74 to 85 ms of CPU with 10,000 clients and no load, and under `strace` 44 ms of it passed in reading the cluster file.
The cost to a client without a limit is a branch in the shard, null checks in the library, and the counter on the apply path. It has not been measured.

With a limit of 1,000 orders/s, Python's `commit_all` got 1,013 over 5 s, and a gateway member 998 over 4 s and 1,023 over the 3 s after the leader was killed.

## What a tester found

A gateway member with more than 65,536 waiting orders had no heartbeat timeout. The gateway stops reading then, and counted the member as live while
the kernel took its output. That had been sound because a full input meant many answers, which soon fill the send buffer. At 100 answers a second it
takes hours. The gateway now asks TCP whether its retransmissions are acknowledged. A member that hangs while its TCP works stayed undetected until
its backlog was read; [a timeout for the backlog](gateway-hidden-heartbeats.md) now ends that.

I had also promised that no order of a client that was cut off throughout a halt commits afterwards. That needs a session: a client that never
reached a replica looks like one that started after the resumption, unless it [compares clocks](bug-unopened-client-outlasts-halt.md).
