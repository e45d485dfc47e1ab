# Slots that `accept-loss` cannot prove committed

## The problem

After the loss of a memory majority, the surviving disks end with batches that too few of them hold to show a decision. Release 0.3.0
had two faults there, in opposite directions.

| Fault | How it showed |
|---|---|
| It delivered the whole tail and warned afterwards | `restore/refused_order_on_survivors`: a client was told `kRefused`, and the order appeared in slot 2 |
| On the backup path a restarted survivor proved nothing, because the replicas' decided lengths were only in RAM | `restore/unmirrored_survivors_lose_unproven_orders`: 0 of 5,000 acknowledged orders were kept, although two disks stored them all |

The first cannot be decided by a program. The second can, and fixing it shrinks the first to the last moments before the loss.

## No rule can decide the tail

An order reaches memory nodes 0 and 1, which then stop. Two executions continue.

1. The order also reaches nodes 2 to 4. It is decided, and its client gets the acknowledgment.
2. It does not. Nodes 2 to 4 open a new epoch without it, its session closes there, and its client gets `kRefused`.

Then the disks of nodes 2 to 4 and the RAM of all replicas are lost. Nodes 0 and 1 received the same messages in both executions, so they hold the same
bytes, and no other process remembers anything. Keeping the order delivers a refused order in execution 2. Dropping it loses an acknowledged one in
execution 1. Only the client knows the outcome, so the command has to ask the operator.

## Decision: stop, before anything changes

`accept-loss` lists the orders and exits with 1. `--keep-unproven` delivers them. `--drop-unproven` writes them to a synced file, and
then ends the history at the last proven batch.

| Option | Result |
|---|---|
| Keep by default (0.3.0) | The matching engine has traded the refused order before anybody reads the warning |
| Drop by default, with the file | It loses acknowledged orders without a question, and a resent order gets another slot |
| Seal, then stop | It needs no new message. But a seal is final, and an operator who sees the list may prefer to repair a lost disk and resume without a loss |
| Run the whole plan before the seal, and again after it | The plan reads all retained history, so the longest step of a recovery would double |
| **Preview only the tail, seal, and check again** | Chosen. The preview reads the checkpoints and the untrimmed logs. `--keep-unproven` skips it |

A waiting node withholds its logs from every reader, and only the seal used to reveal them. The operator's watch and read now have a flag
for that, which a node rejects from any other role. Letting every operator link see those logs was rejected: `backup` and `inspect`
count what they see as votes.

The check after the seal is the one that counts, because an unsealed node can still store a batch. It also catches the rare plan that ends the history
before a lost range, which only the full read finds. If it is the first to find a tail, the command stops with sealed nodes, and says so.

**With an intact majority the command does not ask.** It then runs only because older history is lost. That majority shows every decided
close, and the state machine skips an order that follows its session's close, so keeping the tail contradicts no outcome. Asking there would stop
for the orders that are in flight at any moment of trading.

A tail without a slot is kept without a question. The file's name includes a digest of its contents, so a repetition never overwrites other orders.
The signed report names the file, and a repeated command prints it again. That needed a second version of the report; the first still loads.

## Storing the decided length

In a fast epoch an echo names a decided prefix, and echoes are stored. In a backup epoch the echo proves nothing, but carries the sender's decided
length. A node now appends a `DecidedPrefixRecord` whenever the length that f + 1 replicas have reported rises.

| Option | Result |
|---|---|
| A field in each `EchoRecord` and in the snapshot | The leader has no echo region, so with two followers down the quorum is lost. It changes two stored layouts |
| A record for each replica's report | Up to five records per batch where one suffices |
| **One record for the quorum's prefix** | Chosen. It is appended as deferred, directly before the echo that caused it, so both share one sync |

The snapshot needs no field. The record follows the registers that it covers, and a restart already scans from the first untrimmed register.
`WitnessedPrefixTest.DecidedLengthSharesTheSyncOfItsEcho` counts one sync for the echo and the record together.

A trap: the old code capped the decided length by the *published* length of the log. During a replay nothing is published yet, so a replayed
trim would have indexed no batch. The cap now applies only to reports.

## What remains unproven

A report travels with the next echo, which follows within a heartbeat, and a deferred record is synced within 25 ms. So a node proves everything
but the last few heartbeats before it stopped. If it later installs a checkpoint beyond its log, those last batches fall into the lost range that
follows them, and the report counts them as lost: a digest chain cannot verify them without the batches after them.

## Tests

Both regression tests above failed at `308cd93`, and are ordinary tests now. `UnprovenSlotsScenario` checks that a stop seals no node, and
`InterruptedDropScenario` kills `--drop-unproven` after each of its effects. `BackupPathLossScenario` and `WitnessedPrefixTest.DecidedLength*` cover the record.
