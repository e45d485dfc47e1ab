# Repeated queries collapsed a shared downlink

Found by an independent tester (a model) of the client libraries. Partly fixed.

Many clients behind one downlink read their own large orders, or resumed after a crash. The link carried five to ten times the
answers. Orders waited up to 60 s, and leases expired.

## Cause

1. A replica answered each repetition of a query in full, although its first answer was still on the stream.
2. `SharedLinkHost` reported no received bytes, so the checks for a slow downlink never applied to shared links.
3. A client closed a link after 1 s without a frame, although the carrier was delivering the frames of other channels. That discarded
   the answers under way, and the next link fetched them again.

## Fix

1. A reply of 2 KiB or more travels on the stream, so it cannot be lost while its link is up. For 10 s `ReplySender` ignores a request with the
   same link, identifier and exclusions. A client that rejects an answer, for instance because a lying witness gave a false MAC, changes
   the identifier for that replica alone. So a liar can neither block a correct ingress nor invalidate its late answer.
2. A channel reports its carrier's received bytes.
3. The silence timer restarts if the link has received 1 KiB. It only closes links; the timeouts that leave an ingress are unchanged, so a
   liar gains nothing by trickling bytes.

The tester's scripts at 10 Mbit/s. Most figures before the fix are the tester's; the others come from one or two runs on a loaded machine.

| Workload | Links | Before | After |
|---|---|---|---|
| 20 readers, 6.4 MB: longest order wait | shared | 35 to 51 s, 59 to 64 MB | 2.0 s, 8 MB |
| | own | 2.7 s, 30 MB | 1.2 s, 10 MB |
| 40 readers, 12.8 MB | shared | 60 s, 74 MB, calls fail | 11.9 s, 27 MB |
| | own | 5.4 s, 60 MB | 3.7 s, 27 MB |
| 100 readers, 32 MB | shared | not measured | 60 s, 73 MB, calls fail, 84 leases expire |
| | own | 12.2 to 13.0 s, 75 MB, reads time out | 15.0 s, 75 MB, reads time out |
| 100 resumptions, 3.1 MB: duration | shared | 12.6 to 12.9 s, 15 MB | 3.9 to 4.4 s, 5 MB |
| | own | 13.4 s, 17 MB | 7.9 to 8.1 s, 10 MB |
| 300 resumptions, 9.2 MB | shared | 42 s, 51 MB | 23.8 s, 28 MB |
| | own | 56 sessions in 60 s, 75 MB | 58 s, 72 MB |

## Cost

A replica keeps about 100 bytes for 10 s for each large reply. On a busy shared link, a read that the ingress has dropped is repeated only
at the timeout, as on a busy link of one client. The fix also caused [a regression on unverified links](bug-unverified-link-drops-large-answers.md).

## A window for all clients of a poller

After that fix, each further ingress that a waiting client tried still sent its own copy. The window of reads was per client, and acknowledgments queued
behind the answers. Now a query whose answer can be large needs a grant from an `AnswerWindow`.

| Design | Verdict |
|---|---|
| A fixed window | Too small for a distant link, or too large for a slow one |
| One window for all replicas | Queries to a hung ingress fill it, and block the others' |
| The replica announces a large answer, and the client fetches it | No size is guessed, but it costs a round trip and state in the ingress |
| A window for small answers too | 2,000 readers behind a hung ingress would enter it 160 at a time |
| **One window for each replica, of the bytes that it delivered in 100 ms plus the lowest latency** | Built |

Only the last was built; the other verdicts are estimates. One run each at 10 Mbit/s, on a machine with a load average of about 100. The earlier figures are from the table above.

| Workload | Links | Before | After |
|---|---|---|---|
| 20 readers: longest order wait | shared | 2.0 s | 1.4 s |
| 60 readers | shared | 11.9 s with 40 readers | 1.7 s |
| | own | 3.7 s with 40, and 15 s with 100 | 1.6 s |
| 100 resumptions: duration | shared | 3.9 to 4.4 s | 4.0 s |
| 300 resumptions, whose answers take 7.4 s | shared | 23.8 s | 11.2 s |
| | own | 58 s | 22.8 s |

## A shorter queue on near links

`network/many_readers_fill_downlink` later failed in 4 of 40 runs; its longest waits were 2.1 to 6.0 s. The windows of five replicas held more than the link's queue of 50 ms,
so the link dropped packets all the time, and acknowledgments waited for TCP's retransmissions. These runs had a load average of about 130:

| Queueing time | Least window | Longest order wait | Dropped packets |
|---|---|---|---|
| 100 ms | 32 KiB | 2.5, 2.9, 3.9 s | 977 to 1,804 |
| 100 ms | 8 KiB | 2.1, 2.4 s | 1,480 to 1,609 |
| 42 ms | 32 KiB | 2.4, 3.1, 3.1, 6.0 s | 314 to 593 |
| 42 ms | 16 KiB | 0.9, 1.1, 1.2, 1.2 s | 168 to 401 |
| 42 ms | 8 KiB | 1.1, 1.1 s | 141 to 246 |

Neither change suffices alone. The time is now twice the lowest latency, between 42 and 100 ms, and the least window is proportional to it, so a link with 50 ms of latency
behaves as before. With 16 KiB on every link, `AnswerWindowTest.DistantLinkGetsAGrowingWindow` failed. The cost is that a poller has two slow reads of 8 KB outstanding at a near replica instead of four.
The longest wait was then 0.4 to 1.3 s in nine runs, and 300 resumptions on their own links took 14.1 s instead of 24 to 25 s.

## Still open

300 resumptions on their own links miss the limit of 12.4 s. Their handshakes share the link and are outside the window, which is a guess at the cause.
The window also does not span pollers or processes, and the first large answers after many small ones pass it.

## Tests

`network/large_reads_collapse_shared_downlink` and `network/resumptions_collapse_shared_downlink` failed before the fix. The unit tests are
`IngressTest.SendsALargeAnswerOncePerLinkAndRequest`, `ReadTest.OnlyARejectedAnswerChangesTheRequestId` and
`ReadTest.LinkThatReceivesBytesIsNotSilent`.

`network/many_readers_fill_downlink`, `network/twenty_readers_fill_downlink`, `network/hundred_resumptions_fill_downlink` and `AnswerWindowTest` cover the window.
`network/many_resumptions_fill_downlink` uses own links, and is expected to fail. So is `network/many_resumptions_fill_shared_downlink`, which took 10.7 to 12.8 s in five more runs.
