# Spare followers

This entry began before [the ingress design](ingress.md), which removed escalations, complaints and spare followers.

**Problem.** An acknowledgment needs the MACs of two followers, but all four polled, and each memory node
reported every batch to all four. The cluster used 21 cores at peak against a budget of 16. That matters for
latency too: on this virtual machine, 29 bare spinning threads lose 1 to 9% of their time to stalls over 500 µs,
16 threads at most 0.5%, and 8 none.

## Design

The leader counts whose MACs complete its acknowledgments. After 200 ms of load it names the other followers as
spare. A spare follower asks the memory nodes for reports at most once a millisecond and stops polling. It still
decides and acknowledges everything, so the failure of a selected follower delays acknowledgments by a millisecond
and not by a timeout. Once a spare's MACs are in a quarter of the acknowledgments, all followers compete again.

A fixed choice, the two replicas after the leader, was the first prototype. It would add that millisecond for as
long as one of them is down or slow.

A lying leader can name every follower. That adds a millisecond, which it could add anyway.

## Figures

`peak`, memory durability, 3 s, dedicated machine, commit `b1ae55e`; p50 / p99 in µs in the two rounds with under
0.5% steal.

| | Round 2 | Round 3 | Server cores |
|---|---|---|---|
| all followers poll | 782 / 3,015 | 459 / 1,573 | 17.8 |
| two spare followers | 680 / 2,359 | 481 / 1,958 | 16.8 |

The gain is one core; latency does not change beyond the noise, as [an earlier trial](leader-threads.md) of late
reports alone had also found. **Wrong guess:** that it would save nearly two cores. Applying 300,000 orders a second
takes half a core even in bulk.
