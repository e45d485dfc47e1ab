# The archive, its hold on retention, and restores to a point

**Problem.** A backup was a full copy of a memory node's store. Backups could not be chained or stopped at a time, and a query read all of one.
Venues keep five years, which at one object a second is 160,000,000 objects.

## The format

The options were compared on paper.

| Question | Option | Verdict |
|---|---|---|
| Finding an object | An index object that the writer replaces | Rejected. Two writers would need compare-and-swap, and Object Lock forbids the replacement |
| | One flat listing | Rejected. It takes 160,000 pages of 1,000 names |
| | Directories from the batch number's digits, with slot and time in the checkpoints' names | Chosen. A batch takes one listing. In a test with 100,000 checkpoints over 1.6 trillion batches, a slot takes fewer than 120, and no object is read |
| Two writers | A lease | Rejected. It needs a clock, and a second mechanism to fail over |
| | Cuts at fixed times of the log, so that both write identical objects | Rejected. A stalled log needs a timeout anyway, and a lying leader chooses the timestamps |
| | List the leaf directory, skip what is stored, and let readers accept overlaps | Chosen. A restart uses the same code |
| What to skip | Everything below the last stored batch | Rejected. A mirror with a gap would make the other one skip batches that only it has |
| Slots in a segment's name | Run the state machine in the mirror | Rejected. It costs a core at peak, and saves a reader at most one checkpoint interval |

Every failure of the writer drops its state and starts again at the last archived checkpoint, so a kill and an error take one path.
The watermark is a checkpoint, and is written only after a fresh listing shows every batch since the previous one. Without that listing, a lost mount would
have advanced the watermark over objects in the wrong place; the mutant `watermark_without_listing` removes it.
That guard was in RAM, and the tester passed it with a restart before the mount. An empty location is now started only after a majority of the nodes has shown no watermark.

The store's envelope pads to a page, and its checksum does not cover the padding. A flipped byte in most of a small object would have passed `verify`, so objects are not padded.

A first draft had its own worker thread behind an interface. `Host::run_in_background` appeared meanwhile, and replaced both.

## Speed

2,000,000 orders/s are 110 MB/s. The writer hashes each byte once at about 1.5 GB/s, copies it a few times and syncs 16 MiB at a time, so one thread should carry
several times that. It was therefore left serial, which also means that a kill leaves no hole. Two runs of `scripts/benchmark-archive`, on a shared machine with one disk:

| Offered | Achieved | Lag, median / max | As a backlog |
|---|---|---|---|
| 1,000,000/s for 5 s | 979,000/s | 0.29 / 0.80 s | not measured |
| 2,000,000/s for 4 s | 1,824,000/s | 0.27 / 0.81 s | 8,000,000 orders in 1.58 s |

The maximum equals the 0.8 s that a quiet log waits for its segment. What the archive's writes cost the commits on a shared disk was not measured, nor was the rate to S3.

## The hold

A hold that lasts as long as a link, as that of `backup` does, ends exactly when the mirror is down. A hold from `cluster.toml` alone misses nodes that started before
`add-mirror`. So each node stores `(generation, batch count, is released)` for each archive, and takes the maximum of what the mirror, the operator and its peers say.
A release wins until the archive advances, and then the hold is back.

I guessed that this order needs no version, and an independent tester (a model) lost orders with it. After a release, `add-mirror --archive` could not place the hold again,
because nothing outranked the release until the new archive had advanced. Each archive now has a number in `cluster.toml`, which is compared first. A counter on the nodes was
rejected, because `add-mirror` also works while they are down. `archive/readded_archive_is_held` failed before the change.

After a release, the mirror's retention could also remove the checkpoint at which the archive was about to continue, which made a second gap. The mirror now holds its history during that step.

Two paths of a full disk removed history without asking the holds. Both now stop at the archive's.

The first simulations lost the start of the history. The mirror's first report went out before its links were up, and the next a second later, by which time retention had run.
The report is now a standing request, and the scenarios place the hold first, as `add-mirror` does.

## Restore

A node's store needs a signed checkpoint and then a log, but an archive ends with bare batches.

| Option | Verdict |
|---|---|
| Compute an unsigned checkpoint at the end | Rejected. A single restored node would offer it to live peers, and its epoch can be lower than theirs while its batch count is higher |
| Write the batches as the rest of the log in which the last checkpoint lies | Chosen. Each decided opening has a checkpoint, so that is the real log, or else differs only in how it is divided among epochs |

That needs a certificate even in a cluster that has not filled its first interval. Mirrors skipped the checkpoint of no batch, so an archiving one now copies it.

`--to-slot` cannot end inside a batch. An entry is one AEAD message of up to 256 orders, and cannot be cut without the client's key.
Rounding down would drop acknowledged orders that the operator asked for, so it rounds up and says so.

`accept-loss` reads the mirrors and the archive, which would undo a restore to an earlier point. An option for that would be forgotten at the worst moment.
So `restore` stores the requested end, and `accept-loss` reads no mirror if the surviving history ends exactly there.

A rehearsal in a copy of the cluster directory would add a later generation to the live archive, and readers would take it for the current one.
They now refuse to choose if an earlier generation has a newer checkpoint than the latest one.

## Unproven heartbeats before a lost range

This was listed as a known issue: a survivor installs a checkpoint beyond its log, and its last heartbeats count as lost. No fix is possible, and no reported slot is wrong.
Take a survivor whose log ends with heartbeat h, without proof of its decision. In one execution h was decided. In another the leader failed, and the next term decided its own
heartbeat there. Batches that only the lost disks held follow in both, and then a checkpoint whose digest cannot be checked without them. The survivor cannot tell which happened.
The range exists in both, and a heartbeat has no slot, so it names the same slots wherever it starts. [generations.md](../docs/concepts/generations.md) states it as a limit.
