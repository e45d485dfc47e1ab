# Reads of old slots starved

A replica answers a read outside its cache by replaying from the checkpoint before it. Two tests showed
reads waiting longer than 5 s.

**In the simulator** (`EachNodeInTurnHangsWithItsSocketsOpen`), each replica finished only about 200 replays
in 19 s, while the memory nodes served 2.1 GB of history for 1,020 replays. Every replay asked for 2 MiB
ahead and needed a few tens of KiB. The read-ahead now starts at 128 KiB and grows with what the reader has
consumed. The test passes unchanged.

**On separate machines**, reads took up to 6.5 s after a 28 s partition healed. A replay advanced 16 KiB per
poll, so a 32 MiB interval needs 2,048 polls, and a thread that works through a backlog polls rarely. This
cause is inferred from the code, not profiled. A replay now takes one more step for each 100 us since its
last poll.

Not built: an index from slot to batch. A record needs the session digest before it, which only a replay
from a checkpoint yields.

## A false "out of retention"

Seeds 80161 and 94197: a subscriber took an old checkpoint from a node that kept more history than the others.
A majority then answered that the following batches were removed, before the one node that had them was asked.
The error now also needs that node's answer.

## After an outage

On separate machines, reads took 5.0 to 5.7 s after a power cut or a long partition. The backlog evicts the
slots that the waiting reads ask for. The code showed five delays, each now removed:

| Delay | Change | Test |
|---|---|---|
| 32 MiB of payload evicted a record, though only its own client needs the payload | records outlive payloads | `QueryServiceTest.EvictedPayload*` |
| A read waited for the end of a replay, half a cache beyond its slot | it resumes when the replay reaches it | `SlowReplayTest.ReadsWaitForNo*` |
| Each replay was followed by a pause of up to 500 ms | idle time pays for 3 s in advance | the same, and `SlowReplayTest.Sustained*` |
| Every history read began with a timeout of 50 ms, so a slow network carried each several times | the timeout follows the last latency | `ReadChannelTest.*` |
| A client retried a lagging replica after up to 1 s | 250 ms | |

They were measured only together with [faster reconnection](reconnection.md). On 14 machines at 300,000
orders/s (`09a1960`, one cluster), the slowest read took 3.6 s after a four-way split, 3.4 and 1.9 s after two
power cuts, and 2.5 s after a 60 s partition. The aim was 2.5 s. After the split each replica ran five replays, one
a second, so the time to fetch a checkpoint interval probably bounds it now. That guess was wrong: the slow reads
[waited for their barrier](reads-behind-a-backlog.md).
