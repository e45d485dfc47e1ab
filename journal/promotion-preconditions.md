# What a planned promotion requires before it seals

**Problem.** Six bugs had one cause: `promote` checked the standby once, at its start, and afterwards took a silent or short mirror for an empty history.
Two of them lost retained orders with exit code 0, and four left no site trading.

## History that the mirrors lack

| Option | Result |
|---|---|
| Refuse, with a flag to give it up | Enough before the seal. After it, a standby with empty disks can never finish, so a copy from the old nodes is needed anyway. |
| Copy from the oldest checkpoint as one run | The existing path without a retention rule. The nodes get one interval, so every read replays from its start, retention cannot remove a part of it, and it cannot cross a lost range. |
| Copy only the missing ranges | A mirror that lacks retained history usually has a shorter limit, and removes the next interval before the seal. By then the nodes have a later checkpoint, and take no earlier batch. |
| **Copy every interval from the first missing one** | Chosen. One mechanism serves before and after the seal, needs no flag, verifies each interval's digest, and resumes after a kill. |

These were compared by argument; only the last was built.

Two thresholds describe the old site's retention. The copy starts for a range that a majority may still retain, which is how mirrors and subscribers judge. A range that remains
absent is excused if any node has expired it, because nodes expire at slightly different times, and a refusal must not depend on that.

## The seal

A round reads the old site, the mirrors' summaries and the standby's nodes, and copies what is new. The seal follows a round directly. The status query for the replicas can wait
a second for a silent one, so it comes before the last round.

The fence stays required after a majority is sealed. Without it, one rolled-back disk of a bare sealed majority would leave a majority that unfenced mirrors permit to vote.
Mirrors with empty disks can be fenced, so this never strands a site.

## The test of every step

`PromotionStepFault` lists the frames of a promotion that change a server. Before each, an old node, a standby node or a mirror loses power or its links, and the command is
killed or continues. The operator repeats it with the fault in place and after it has healed. The result must be lossless, and keep every promise.

It found one case that needs the operator. At a standby of three memory nodes, two had entered, and one of them lost power before the third got the command. The third rejoined
without a vote, so the site waited as after any power cut that leaves three nodes. `vote-from-disk` ends that wait, and the test runs it in exactly that state.
