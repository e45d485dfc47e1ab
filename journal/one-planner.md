# One inventory and one planner after a loss

## The problem

Release 0.4.0 had two implementations of "keep the longest surviving history". `accept-loss` had `SurvivingHistory`, which knew only memory nodes, with a function
that appended what mirrors and archives held after the nodes' end. The unplanned `promote` had its own loop over the standby's mirrors, a snapshot of the old nodes, and that same function.
Independent testers (models) wrote ten scripts against them. Each of the ten is one of two mistakes:

- A source that did not answer counted as empty, with a warning or in silence.
- One command knew a rule that the other lacked, or a rule applied only at the end of the history and not in its middle.

## The decision

`SourceInventory` opens every mirror and archive of `cluster.toml`, and fails unless each is read or given up by a flag. `SurvivingHistory` treats it as one more holder of
checkpoints and decided batches. `LossPlanner` runs the whole plan twice, before and after the seal, for both commands. A promotion differs in two inputs only: the generation runs on other nodes than
those that are read, and the intervals that the standby's mirrors hold are not read at all.

| Question | Options | Choice |
|---|---|---|
| How history gets from a mirror or an archive into a gap | (a) The nodes backfill from every mirror, as a promoted site does from its own. (b) The command copies it. | (b). With (a), a mirror that was added after a node's start is unknown to it, a node of 0.4.0 never dials it, an archive without its mirror is out of reach, and the generation would promise history that one process holds. A first version [still used (a) at promoted sites](bug-accept-loss-relies-on-unknown-mirror.md). |
| Which refusals precede the seal | (a) Only the unproven tail, as before. (b) All. | (b). It would read the retained history twice, so the second plan skips each interval that the first has verified on the same sources. |
| Where the required history starts | (a) At batch 0. (b) At the start that any node states. | (b). An archive holds every day, and (a) would copy expired history back. Without a node that has a checkpoint, the start is that of the site's mirrors that have no limit and no upstream, or else 0 ([a first version](bug-limited-site-mirror-hides-history.md) took any). |
| A limit on the copy | (a) 512 MiB from any source, as before. (b) None. (c) 512 MiB from archives, in `accept-loss` only. | (c). `restore` reads an archive on each host in parallel and takes `--from`. No other command reads a mirror, or fills a standby, so a limit there is a loss. |
| The size of a copied range | (a) Consecutive intervals as one, as before. (b) One for each checkpoint. | (b). Copies can now be as long as a mirror's history, and a read replays from the start of its interval. |
| The order of the copy | (a) Node after node, as before. (b) Each run to all nodes. | (b). It reads the source once instead of five times, and keeps the promotion's parallel sends. |
| A mirror or an archive of a later generation than the nodes | (a) Refuse, as before. (b) Continue it. (c) Continue it if `operator-log` has that generation. | (c). A rehearsal in a copy of the directory can write a generation into the live archive, and (b) would then abandon real orders. |

## When a mirror answers for its archive

A directory archive is normally not mounted on the operator's machine, so requiring it always would make `--skip-archive` a habit. An archive is a copy of its mirror, so it cannot end later,
unless the mirror's disk was lost or rolled back. So a mirror answers for its archive only if it has listed that archive since its start and holds the end that it found,
and only for the end of the history: if any required range is missing, the archive must be read.

Two wrong guesses. The metric `archive_batches` seemed to give the archive's end, but a mirror with a new disk rewrites the archive from its own last checkpoint, so the metric never exceeds its own count.
The first rule then accepted any mirror that held a batch, and a tester broke it with a snapshot of the mirror's host ([the bug](bug-mirror-hides-longer-archive.md)).

## Costs

- Each silent source costs one link timeout, and then a second run of the command with its flag. The sources are dialled in parallel.
- An unplanned promotion waits for the link timeout of old nodes that drop packets, where it waited 1 s. A host that refuses the connection costs nothing.
- An unplanned promotion copies to the standby's nodes after the fence, and no longer before it. No site trades at either time.
