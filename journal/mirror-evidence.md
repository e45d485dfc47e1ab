# What a mirror may delete, skip and report

Six losses had one form: a mirror took the absence of something for a decision. A node's first slot became "expired", a backfill's
oldest checkpoint became "the start", and an archive's last checkpoint became "everything before is stored". Each of these now needs
evidence. The options below were compared by argument and by tests; none was timed.

## What has expired

| Option | Outcome |
|---|---|
| A new field `expired_batch_count` in `PermissionTable` | Built first, and removed. It protects nobody until the nodes are upgraded, and the lying replica and the tests' scripted peers decode that table in format 7. |
| Polling `SummaryReply::expired_seek_key` | Exact, but it adds a request to every node five times a second, whose reply holds each epoch's certificate. |
| The start of an active node whose `can_retain_more` is false | Chosen. That flag says that the stored rule would remove everything earlier, and nodes of 0.4.0 publish it. |

A downstream mirror takes the lower of that value and what its upstream has expired. Following the upstream alone would keep 0.4.0's
behaviour, but the upstream's limit is no decision about this mirror, and a standby's mirror would lose what the active site retains.

## Where to start

Comparing the offered checkpoint with the majority's first slot is not enough. That slot is the end of the *last* lost range, so a
mirror would skip the history between two ranges. Requiring a healthy node deadlocks: a stalled archive fills all disks, no node is
healthy, and the replaced mirror that should drain them never starts. So the node decides, since it knows its gaps. It refuses only
mirrors, because `accept-loss` must find the checkpoints after a gap.

## Where to archive

The archiver starts at its hold's last watermark, and not at the archive's end. A scan of the listings alone would skip stored history
faster than reading it from the mirror's disk, but only a new hold has far to go, and reading also compares the digests.

The mirror keeps its own watermark as a `ControlState` record in its log, which 0.4.0 ignores. A field in the snapshot would be
simpler, but stores stay in format 7 until `finalize-upgrade`. It never reports that stored value: after a restore and a release,
that would bring the hold back.

## Signatures of a mirror's checkpoints (K3)

A mirror's consumers still verify none. That is a limit, and the threat model says so. Batches carry no signatures of the replicas.
Take one execution in which batch B was decided after the newest checkpoint, and one in which a lying mirror omits B and the log has
only the following batches: the consumer receives the same frames as from a correct mirror of a log without B. Verifying the start
therefore leaves a lying mirror able to renumber every later slot. It would also need a fallback for the checkpoints that have no
signatures, such as the first of each generation; a reader of the nodes uses the majority's agreement there, and one mirror has none.
No check was built.
