# One format number, and fields that name their first format

## The problem

Release 0.3.0 had five format numbers (wire 6, batch 3, store 4, node state 4, operator log 2), and a different trick for each
addition:

| Addition | How 0.3.0 read the earlier data |
|---|---|
| Five manifest fields | appended encoded defaults to the bytes, in three steps |
| `ControlState::rejoin_counts` | parsed up to the field, spliced four zero bytes in, and parsed again (47 lines) |
| `LogState::retired_keys` | an "extension" after the fields, omitted while empty |
| A generation's lost ranges | entries of another vector, under a number that no generation has |

Each of these decoders was written in terms of the current structs. So a new field in `Interval` or `GenerationState` would have broken
the decoders of formats 1 to 3 without a compile error. None could *write* an earlier layout, which a rolling upgrade needs: until the
operator finalizes, the new release has to produce the checkpoints and frames of the previous one.

## Options

| Option | Cost | Result |
|---|---|---|
| Freeze a copy of each stored struct for each release, and convert | The node's records and snapshot reach about 30 structs, and the log's state about 15. That is an estimated 400 lines for each release, and the same again to write the previous format | Rejected. It was the first plan |
| Tagged fields, as in Protocol Buffers | A value no longer has exactly one encoding, which signatures and checkpoint digests need. Tags cost bytes on the commit path | Rejected |
| Trailing optional fields | Works only at the end of a top-level value, and `ControlState` is in the middle of a snapshot | Rejected |
| `since<N>(field)` in the field list, and a format in the reader and writer | About 50 lines in the codec. Reads and writes every format, at any depth | Chosen |

A struct such as `GenerationState` is both stored and sent, so its annotation needs one number that means the same on the wire and on
disk. All formats therefore jump to 7, the lowest number above all earlier ones. Numbers below 7 keep the meaning that they had in
their own kind of file, and no struct is shared by two kinds that annotate it below 7. The splicing and the appended defaults are deleted.

What an annotation cannot express stays in `src/migration`: format 1's removed fields, and the rules of log formats 1 and 2. Those
files are compiled into the modules whose data they read, since the state machine calls them and they use its types.

## What is migrated once

A node's manifest and snapshot are rewritten at its first start and its next checkpoint. Batches and checkpoints cannot be: replicas have
signed their digests. Records in segments could be, but that would copy the whole history during the stop, and the decoder would stay for
backups anyway.

What stays outside `src/migration` are fields of live structs, such as a certificate's trust grant, and conditions of one or two lines inside
live checks: the recovery of a log under a grant, the unsigned durability of a cluster file of 0.1.0, a generation of 0.2.0 without lost ranges, and order keys
without a move number.

## The log's format

Formats 2, 3 and 7 start with a batch that holds a witness quorum of clock statements signed for that format. That suits a full stop, and
needs no command. It cannot suit a rolling upgrade: three upgraded replicas would start the format while two old ones still run. So a
format above 7 starts only with the operator's `ActivateFormat`. Release 0.4.0 has to know that entry already. Otherwise it would skip it as
malformed, skip every later batch of the new kind too, and answer from a wrong state.

A reader stops *inside* the batch, at the entry. Finishing the batch was the first idea, but then the next release would have to delay its
new rules to the batch's end, for the old reader's sake. A replica exits at once instead of after its round, because it could sign a
checkpoint of the truncated state in that round, and three outdated replicas would certify it.

Allowing a 0.4.0 node to start beside a running 0.3.0 cluster opened a hole in the clock quorum. Two liars can speak both wire formats,
obtain a format 7 statement from one correct new replica, and write the quorum into the old log. Release 0.3.0 skips that batch, but a later
replay would start format 7 there and reject all the format 3 batches after it. Such a replica has learned no batch, since no memory node
serves it. So a statement with `batch_count` 0 does not start format 7 in a log that already has a time.

`accept-loss` can append a change of 0.4.0 from the operator's log to a restored history of 0.3.0, whose checkpoint has no field for its
effect. Such a change starts format 7 too. Only the operator can sign one, so no earlier history holds it.

## When a node converts its disk

Without a rule, the documented rolling restart with a new release halted trading at the third memory node, and the three converted
nodes could not go back.

| Rule | Fault |
|---|---|
| A flag such as `--migrate` | The operator passes it during the same rolling restart |
| Convert once a majority of the memory nodes runs the new release | The rolling restart still converts at the third node, with old replicas that cannot use them |
| Convert once *all* nodes run it | One failed machine blocks the upgrade |
| A majority runs it, and no node answers as the earlier release | Chosen. A rolling restart still halts at the third node, but every node can go back until the last old one stops |

The earlier release is recognized by its TLS alert, which is not authenticated. A lying replica can therefore hold the gate shut. The log names
it, and the operator stops it; the cluster is stopped at that time anyway. The gate waits instead of exiting, because the nodes of a full stop
have to see each other, and it answers `status`. An empty directory has no gate: it has nothing to lose, and a liar could delay a rejoin.

`upgrade/new_node_strands_cluster` fails on 0.3.0's programs at its first check, since they write to the disk at once.

## A trial with format 8

A scratch build raised `kCurrentFormat` to 8, and added a `since<8>` field in the middle of `LogReport`, `IngressStatus` and `LogState`. In one run,
three replicas and two memory nodes moved to it, the replicas moved back, and then all ten nodes moved, while one client of each build submitted.
All 14,586 orders took one slot each, no session closed early, checkpoints were certified throughout, and the format 7 `verify` passed.

That build shows what the next release still needs. A memory node writes `kCurrentFormat` from its first start, so it cannot go back: it has to learn the
active format and write that. The commands' `query_nodes` and `NodeLink` encode and decode in the current format, not the link's. Values that travel as
bytes, such as a query's answer, and signed statements need the format passed in when they first gain a field. No command signed `ActivateFormat`. [Rolling upgrades](rolling-upgrades.md) added these.

## Recorded formats

Frames captured from a running cluster would hold only the messages that the run happened to send, and random keys. So the test fills each
type from its field list instead, once for each combination of variant alternatives. A script lists every struct with a `kType` or a `kDomain`,
so a new message is covered without anybody adding it. A first idea numbered the fields in the order of the list, which cannot notice two swapped
fields of one type; a value now depends on the member's position in the struct. The recording does not cover what has no field list, apart from
an entry's header: record framing in segments, datagram headers, and the arguments of signatures without a `kDomain`. The fixtures of whole
data directories cover the stored part of that.

## The library

The soname was `libfenceline.so.0` in three releases whose public structs differ, and `find_package` accepted any 0.x. Both now carry the minor
version. A stable ABI, with sized option structs, would let old programs run, but the wire format ends that after one release anyway.
