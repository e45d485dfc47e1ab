# Evidence before deletion

Four paths deleted history on the word of one party. Each was reproduced in the simulator or on real processes first.

## Retired logs

A node that misses part of the history keeps the logs that a trim removes, since they may hold the only other copy of a
decided batch. At 256 such logs it dropped the oldest. A liar creates 60 logs per term by claiming rounds on nodes that the
others cannot reach, so six changes of the reachable majority evicted decided batches.

| Option | Verdict |
|---|---|
| A higher limit | The liar reaches any limit |
| Drop only logs without a valid certificate | A memory node would have to verify certificates, and 270 changes without a liar still reach the limit |
| Install no further checkpoint at the limit | Chosen: one condition. The window then fills and the node refuses writes, which the protocol already handles |

## Age

Retention by age compared checkpoints with the node's own clock. A vote of the memory nodes on the first retained batch was
considered, and dropped on paper: a node that a liar has filled with junk must be able to enforce its size limit alone, and
two wiped nodes would vote for history that nobody has. The log's time already needs w clocks, so an interval now expires only
if the newest checkpoint's time agrees with the local clock. An idle cluster therefore expires history one checkpoint late.

## Getting history back

A node now extends its history to the origin that q complete peers hold. The difficulty is to keep it from copying what it has
just removed, because nodes need different amounts of disk for the same batches. It extends only while it holds less than half
of the size limit. A node that has lost less than half stays short until retention has passed the gap.

## One peer's "out of retention"

A mirroring node deleted its own older history as soon as any peer gave that answer and the others were unreachable. It now
needs q such answers.

## Typing mistakes

CLI11 read `0500GB` as octal and `-1` as no limit, and `500` erased nearly everything. A fixed minimum alone would still accept
`5GB` for `5TB`, so the command asks the nodes what the rule would remove, and also refuses one that removes most of the history.

## What a second audit found

Four more paths reproduced in the simulator after the changes above.

**The log's time can be too early.** It takes w clocks to advance it, so with only w replicas running, one clock holds it back.
With two replicas down and one in 1970 for a second, the nodes removed the first 382 slots on average under a 30-day rule: once the
clock was corrected, the local clock and the log agreed that those checkpoints were decades old. The current time had two
sources, but an interval's creation time had one. A node now raises it to its own clock when it installs the checkpoint, and
lowers a timestamp that is ahead of both clocks, so that a forward step does not suspend retention. Mirrored intervals keep
the checkpoint's timestamp, because dating them at the copy would let a rebuilt node keep up to twice the age limit.

**One peer's rule.** Each node numbered the rules that reached it, and peers adopted the highest number. A command that failed
twice on an isolated node outranked a later one that the other four had accepted, and when that node returned, they
removed 780 of 800 slots on average. A number chosen by the operator after reading a majority was dropped on paper: it orders successful commands,
but a failed one can still surface later. A stricter rule now spreads only from q peers, and a more lenient one from any.

**A damaged oldest checkpoint.** A node gave it up, with the intact batches after it, once two peers lacked it too (one peer with
three nodes), although the absent nodes held it. That now takes q peers.

**An index that refers to nothing.** With all retained history damaged, the lowest position in use was `UINT64_MAX`. The store
keeps the highest bound that it was given, so it went on deleting every segment below the replay position after the repair. The
bound is now at most the snapshot's replay position.
