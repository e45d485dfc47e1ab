# What may decide that a client started before a resumption, or before another process

## A resumption

A client that has reached no replica cannot see a suspension, and must not send the orders that it accepted during one. Release 0.4.0 compared its start with the
resumption's timestamp unless every replica's monotonic age refuted that. The timestamp can be 2 s early or late, so the rule had both errors:
5 to 7 of 10 stale orders committed under a slow leader, and 7 of 8 new processes were refused under a fast one.

No two-valued rule avoids both. A replica that applied the resumption 10 ms ago is either current, and the client older, or it lagged, and the client newer. But the two errors concern different things.
Only *orders* can be stale, and an order that is accepted after the first status follows the resumption whatever any clock says. So the comparison now has three results:

| Evidence | Result |
|---|---|
| Every stated age exceeds the client's, or the timestamp is over 4 s before its start | It started later, and opens |
| The timestamp is over 4 s after its start. For a client with waiting orders, any time after it suffices if no stated age exceeds the client's | It started earlier, and closes |
| Anything else | It refuses its pending orders and opens. With numbered pending orders it closes, since a refusal would leave a gap |

Both scripts then showed 0 failures, in 10 and 8 rounds. `fenceline submit` accepts no order before it is ready, so it opens in the third case.

**A wrong guess.** The first version applied the second half of that second row to every client. Without the simulator's retries, 1 of seeds 1 to 1,500 then failed: in seed 960, a replica
applied the resumption 18 ms late, and a client without any order was closed. Such a client has nothing that could be stale. With the final rule, seeds 1 to 3,000 passed.

| Not chosen | Why |
|---|---|
| Accept the highest age of the quorum | One liar could then get a stale order sent |
| Let replicas state whether they applied the resumption live | It needs a new field in a nested value, and a replica that lags cannot know |
| Close whenever the ages do not prove a later start | After a restart of the replicas, it closes clients whose resumption was days ago |

Two limits remain. If every replica of the quorum has restarted or lagged, and the leader's clock is ahead, a new client with waiting orders still looks like an older one and closes.
And the input of a `submit` that started less than the timestamp's error before the resumption is sent.

## A successor

[account-ownership.md](account-ownership.md) let numbered clients ignore the clocks, because one wrong clock had refused a live client. A paused former process then took its successor's session
even when all clocks were right. It now yields only if the session is open, no age shows it to be older, and the replicas' clock and the hosts' clocks both date its process later.
The earlier false refusal had only the hosts' clocks against it. A client that only resumes still ignores the clocks, since a gateway's login and an engine's takeover must win.

`submit` dates itself by `/proc/self/stat`, which covers a pause before its first instruction. That time survives an exec. A shell that executes its last command in place would
make every earlier `submit` of its script look like a successor, so the time is ignored if the process has waited for a child. It is rounded up to the next tick for the same reason.
A library client is not dated so, since a long-running standby must be able to take over. A pause of the whole machine stays undetectable.

**Review.** Checked by a model that did not write it: the two-valued argument holds for a quorum that has lagged. After a restart of only the replicas, the memory nodes' monotonic clocks could still give an age. That `submit` sends its input in the third case is a choice and not a proof: closing there, as a numbered client does, is left to try.
