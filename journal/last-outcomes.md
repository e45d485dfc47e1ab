# A client's last outcomes are part of the state

## Problem

After a move, a client asks which of its unacknowledged entries were applied. After a restart, it reads its last entry of orders.
Both answers existed only in the history. A replica's cache covered 0.13 s at 2,000,000 entries/s, a miss replayed up to 32 MiB on the core
thread, and retention could remove the entries first. That caused
[sessions that ended behind a backlog](bug-backlog-outruns-retention.md) and
[slow resumptions after a rolling restart](bug-resumption-slow-after-rolling-restart.md).

## Outcomes of a move

The sizes are computed for 10,000 clients, and were not built.

| Option | Size | Verdict |
|---|---|---|
| A local ring of 256 attestations per client | 100 MB per replica | A restarted replica lacks it. Some replicas would then attest what others call removed, and a client could get no quorum |
| The last 256 slots of every client in the state | 20 MB | A checkpoint holds 14 MiB |
| Slot and digest of only the unacknowledged entries | 0.8 MB, but 20 MB after a stall of 250 ms | The checkpoints would be largest during a recovery |
| **Only their slots, and the last digest** | 0.16 MB, and 4 MB after that stall | The digests form a chain, so the last one vouches for the others |

Replicas do not know what a client has seen acknowledged, so each entry says how many outcomes its client lacks. The order count had 7 unused
bits, which hold that number in steps of two. No digest covers it: a liar that lowers it sends the query to the history, as before, and one that
raises it gains 2 KiB. If the last digest is not the client's own, the client asks again for all digests. Only tampering costs that round trip.

## The last entry of orders

A resuming client must decrypt it, because only that shows that the entry was not void.

| Option | Cost | Verdict |
|---|---|---|
| Each entry carries an 8-byte MAC of its digest and order number, and the state keeps the last | 10% more log, and 45 ns in the client | It covers every size, but taxes every order |
| The state keeps the previous digest and the batch number, and a replica fetches that batch | 44 bytes per client | It covers every size, and is the next thing to try. It needs a second way to read the history |
| Keep the entry only if it is the first after a move | nothing at full load | It passes the regression test, whose clients are idle before their only order. A client that trades and then pauses gains nothing |
| The whole record in the state | 340 bytes per client | |
| **The fields that the client's state does not imply, and a payload of up to 256 bytes** | 130 bytes per client | A move or a close expands it to the whole record |

## Results

| | Before | After |
|---|---|---|
| 500 resumptions after a rolling restart, 7,500,000 orders | 5.3 and 7.1 s, in earlier runs | 0.3 s, and no replay |
| Checkpoint of 10,000 clients | 2.4 MB | 4.2 MB |
| Share of a follower's time per entry, by profile | | about 13%, half of it cache misses |

Subscribers and history replays skip this work.

## What remains

- A last entry above 256 bytes needed a replay after the replicas had restarted. It now [needs one batch](batch-index.md).
- The state has only the latest run of entries. Once a successor has traded, a superseded process needs the history, unless its session is the
  previous one and it asks beyond that session's end. [That order stays unknown](bug-twice-superseded-order-stays-unknown.md) after retention.
  No bounded state closes this: a client can have any number of sessions, and a process may return for any of them. Keeping the ends of the last
  k sessions would only move the limit.
- The replay queues and the retained records stay, for those cases and for reads. So this change deleted nothing.
