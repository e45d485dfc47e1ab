# One rolled-back disk in a restart of the site

## The problem

After a power cut no node has its high-water mark, so release 0.3.0 let any three synced disks vote. Its README called the result a risk only "if the
other holders are unreachable". A review (a model) pointed out that the leader picks the read set, and that witnesses check the plan but not the choice.
A lying leader picks the rolled-back node and two nodes that lack the order, while all five run. The correct leader's preference for the highest base
binds no liar. One bad disk and one liar are inside the fault model.

[The earlier analysis](bug-e8-stale-disks-vote.md) was right that three disks cannot reveal the rollback. Its wrong step was that the only alternative
is to wait for all five. Four suffice for one rollback.

## The rule

q is the memory majority. [safety.md](../docs/internals/safety.md#one-rolled-back-disk) has the argument.

1. A node votes from its disk after a site restart only once q peers with intact disks have stored its rejoin.
2. It enters their highest epoch, E, and refuses writes up to and including E.
3. While the base is not above E, a read set that includes the node has q + 1 members. One function, `plan_recovery`, applies this for the leader,
   the witnesses, barriers and `backup`.
4. A fast prefix needs as many copies as in a read set of q: two for five nodes.
5. `vote-from-disk` is the operator's statement that the disk was not rolled back. It lifts 1 and 3 until the next reboot.

## What the model showed

`spec/agreement.pml` got the fault before any code did. One node returns to any earlier state, and readers keep the replies of its previous process.

| Search, each with `CAN_ROLL_BACK=1` | States | Result |
|---|---|---|
| 5 nodes, fast, two liars | 63,389 | holds |
| 5 nodes, backup, two liars | 1,501,986 | holds |
| 5 nodes, fast, two liars, trims | 1,850,367 | holds |
| 5 nodes, f = 0 | 40,164 | holds |
| 4 nodes: fast; backup; f = 0 | 18,568; 202,786; 11,791 | holds |
| 6 nodes, fast; 7 nodes, fast; 8 nodes, f = 0 | 139,664; not recorded; 284,372 | holds |
| 3 nodes, two epochs: f = 0; fast and fast; fast and backup | 553,020; 2,172,958; 15,210,014 | holds |
| 3 nodes, backup and then fast | | stopped after 300 s |
| 9 nodes | | not run |

The times ranged from 3 to 298 s on a loaded machine, so CI runs three of the short ones. Each of these mutants fails within 6 s on five nodes:

| Mutant | What goes wrong |
|---|---|
| `TOO_FEW_INTACT_PEERS`: q - 1 | Both peers missed a completed fence, so the old leader writes to the node again |
| `EPOCH_NOT_ADOPTED` | The same, although a peer knows the fence |
| `EPOCH_NOT_SEALED` | A liar writes a second version of the epoch onto the node, which then has two copies like the decided one |
| `MAJORITY_READ_SET` | The loss of 0.3.0 |
| `VERIFIED_BY_FENCE`: three members suffice once the node has entered a later epoch | Always true during an opening, so the same loss |
| `MAJORITY_OF_COPIES`: three of four | The rolled-back node and the one that never had the order leave two copies |
| `ARBITRARY_TIE_BREAK` | Two witnesses sign different bases |

The model refuted no part of the paper design, but it changed two.

- **The tie-break is not needed for safety.** The search takes both sides of every tie and holds: two prefixes tie only beyond all that was decided. It is needed so that
  w witnesses sign one base. `VoteSet` was already deterministic, so the change is a comment and a test.
- **The reader, not the node, decides when four are no longer needed.** The design said "until the node stores a decided opening above E". The condition "the base is above E"
  is implied by that, holds earlier, and has the form of the existing rule for abstention. It needs no new stored epoch either: E is `restart_epoch`.

## Options

| Option | Outcome |
|---|---|
| Wait for all five nodes | Tolerates two rollbacks, but one dead machine then stops every restart of the site |
| Let witnesses require the highest base that they see | A witness cannot tell a slow node from a dead one, so the liar only has to be first |
| Store the mark on the peers with each commit | The peers' own disks are that record already; the rule reads it |
| Drop the test for a site restart, and let any node with q intact peers vote from its disk | Deletes the sequence numbers that prove an overlap, and would resume "one down, two rebooted" unaided. Rejected by argument: two rolled-back nodes beside two that lack the order then lose it, and two old disks are tolerated today |
| Tighter sets for even sizes | On the backup path m - q + 2 members suffice, which is q for even m. A fast epoch needs 2 x fast + size > 2m + 1, which fails at q for 4 and 8 nodes. One rule, q + 1, was chosen |
| Delete the preference for the highest base, and the peers' memory of trim points | Both still help with two rollbacks and after a false `vote-from-disk`. They stay, and promise nothing |

## The price, and why it cannot be avoided

If exactly q disks return, trading waits for another or for the operator. Take two executions, in which nodes 3 and 4 stop first:

1. Nothing more is written, the site loses power, and nodes 2, 3 and 4 return.
2. Nodes 0, 1 and 2 acknowledge an order. The site loses power, node 2 is rolled back to before the order, and nodes 2, 3 and 4 return.

Their disks and messages are equal. Trading in the first assigns the order's slot again in the second. With three memory nodes this means that all three must return.
The same pair with nodes 1 and 2 rolled back, and nodes 1 to 4 returning, shows that four disks cannot make up for two rollbacks.

A site restart costs one more sync on each node and its peers, for the rejoin count. `status` derives its advice from two gauges, and does not give it while enough disks are back to resume unaided,
so an operator is not led to waive the rule during an ordinary start.

## Tests

`storage/unwitnessed_rollback_votes` loses all 10 orders on release 0.3.0. Now three disks wait, `status` names the command, and trading resumed 0.6 s after the
fourth node started, on a loaded machine.

`RollbackScenario.*` has one schedule for each part of the rule, and five mutants remove one part each. Each of them violates P2 in its scenario. `RollbackSizeScenario.*` covers
3 to 9 memory nodes. The random runs got the fault too, with liars that pick the read set; seeds 1 to 400 pass. The tie-break has a unit test and no mutant.

Three things went wrong on the way:

- The schedule for the seal needs a forged log on one node. The replicas read that log, reported the equivocation and left the epoch, so the test has to delay that node's reports.
- The old mutant `no_abstention` survived. A node that skips its abstention is now unverified, so the read set grows to four and still finds the order. The mutant now
  removes that second defense as well.
- The history tools take their end from the read sets. With three unmarked directories there was none, and `inspect --offline` would have left out the orders that only a
  recovery finds. The tools now take the end from read sets of q, and call the history complete only with q + 1.

Tests that restart the site with three intact disks now run `vote-from-disk`, with their limits unchanged.
