# With f = 0, separated replicas depose each other

Found by an independent tester (a model) who recorded the core under faults.

## How it showed

With `max_byzantine_replicas = 0`, the replicas reached the memory nodes and the clients, but not each other. The leader changed about once a second
or more often, and orders waited 7.6 to 13.5 s at 2,000 orders/s. `4a8d190` waited 9.9 and 10.8 s. Nothing was lost.

## Cause

From the logs and the code: a follower whose bundles cannot reach the leader [requests its own term](bug-isolated-leader-with-one-client.md), and one request ends a term.
The deposed leader does the same. Clients move every 500 ms, and can miss each term.

## Fix

**Open, and not attempted.** To try: a replica that sees the log advance first sends its clients to the leader, and backs off before it deposes it.

## Tests

`replicas/separated_replicas_depose_each_other` is expected to fail. Two runs waited 7.6 and 7.9 s, in 93 and 87 terms; the control waited 0.1 s.
