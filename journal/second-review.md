# The second search for lost orders and wrong answers

A model that wrote none of format version 2 read the sessions, the client, the query paths, the upgrade and the
generations. Each fault below failed its test before the fix. The two about stale keys and checkpoints are in
[replica-moves.md](replica-moves.md).

| Fault | Fix |
|---|---|
| Liars under 0.1.0 write batches in format 2, which that release skips. A replay after the upgrade recorded their clocks, a checkpoint did not, and the two readers then applied different entries | Format 2 starts with one batch that holds w clocks, which liars cannot make |
| The same with an operator batch around a pending revocation | Such a batch counts only in the terms of a generation above 0 |
| Two liars among the first three clocks set the log's time to 1970 at the upgrade | The time falls only if w clocks are behind it |
| After a restore, a leader replays correct replicas' abandoned clock statements. The lease time jumps by the lost interval, and live leases expire | A statement names its generation. This replaced an offset in its batch count, which kept it from blocking later statements but not from being applied first |
| `read_slot` of an own order under a replaced key looked like a void slot, which invites a resend | An error |
| `add-client` reported success for another client's key, and revoking the first client then left the key usable | The state machine refuses it |
| With f = 0 and one replica left, a lost acknowledgment stalled a client for over 10 s: only a move recovers it, and that waited for five timeouts, each of which doubled | A timeout that doubles moves at once |
| The last two nodes of an `accept-loss` joined through their peers just before the command reached them, and discarded its copy. Losing the other three 50 ms later left a gap | A node with a copy waits up to 1 s for the command |
| `restore` from a copied data directory silently dropped the records in its partial-page file | It copies that file too |

The first two are of one kind: bytes that an old release ignored must not gain a meaning in its history.

## Suspicions that did not hold

These were refuted by reading.

| Suspicion | Why not |
|---|---|
| A liar writes version 1 batches after the upgrade | Before the first w clocks no new session exists, so it can do only what it could just before the upgrade. Afterwards they are malformed |
| A former grant holder pads its certificate to pass the memory nodes' size check | Encodings are canonical, and a granted certificate has exactly one signature |
| An ingress applies a withheld move after a later one, or derives one from a token | Move numbers only rise, and a token reveals only lower ones of its block |
| A second move during the resolution of the first doubles an order | Nothing is encrypted between them, so both give the same outcomes |
| A replayed answer is false | Only a status can change, and its query has a nonce. All others wait until they are final, and name the generation |
| The search over void entries skips a delivered order | Each entry's encryption covers all earlier ones of its move |
| A moved replica's old process counts twice | Signatures and MACs count by identifier, and memory nodes grant an epoch to one incarnation |

## Left open

- In a new log, two liars among the first three clocks can hold the time back until the others' statements commit.
  Three statements cannot show whether two are behind or one is ahead.
- If `operator-log/` lacks the last registry changes of an abandoned history, a liar can replay a prefix of them.
