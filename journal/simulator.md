# The simulator, the lying replica and the mutants

## Problem

The dangerous states of this protocol last a few message delays and need three or four faults in a
particular order. Real processes reach them rarely and never twice. The first version of the simulator
passed its first 2,000 seeds, which proved little until we knew what it could detect.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Where to simulate | at `wire::Host` and `storage::Disk`, so the cores and the segment store are production code | simulated sockets under OpenSSL: slower, and TLS is not where the protocol's risk lies. Not built. |
| Network semantics | ordered streams that stall, break or lose a suffix | independent packet loss: TLS over TCP cannot produce it |
| How a replica lies | a filter on the frames of an unmodified core | hooks in `src/`: they would ship. The cost is that a lie can only rewrite or add to what the core does. |
| How liars collude | each lie is a deterministic function of the truth, and simulated liars share their keys | each liar with only its own key, as at first: such a lie has one valid signature or MAC, so it cannot expose a quorum of f instead of f + 1. The mutants `certificate_of_f_signers` and `acknowledgment_of_f_macs` now do. |
| Which faults a seed gets | a random half of the kinds | all kinds at once; not measured |
| Mutants | source substitutions, built in a copy | compile-time switches in `src/` |

Two checks make a lost decision visible at once. One subscriber suffers no fault, so it decides
whatever any learner could. And every base that a correct replica signs is compared with all decisions
of lower epochs. Eight of the 14 protocol mutants are first reported by that comparison.

## What random seeds detect

Of the 14 protocol mutants, seeds 1 to 300 catch 9; `docs/internals/testing.md` has the counts. That was measured
at `bdd46d3`, before the random operator existed. The other five need a narrow schedule, such as a node
that enters a term alone, is read, loses its disk and rejoins below that term. Each of the 14 therefore
has a directed scenario. A long random run is evidence about the common paths, not about those five.

Three directed scenarios let their mutant survive at first:

- Deciding on `w` echoes in a backup epoch: the restarted followers echoed the batch again, which decided
  it properly. The batch must be on too few of the surviving nodes.
- Checkpoints as a fallback only: the restarted replicas repeated their trim and installed the checkpoint
  on the lagging nodes. Two of them must withhold it.
- Two incarnations in one epoch: the shared node refused the second process's first register but took
  the later ones, so both logs had one length and the tie went to the right one.

## What the seeds found

None of these is a violation of safety inside the fault model.

| Finding | Outcome |
|---|---|
| Two censoring leaders in a row, after an outage, took over 5 s: the client's escalation timeout had doubled to 1 s and restarted in each term | lower caps, and the base timeout after a term change |
| A checkpoint before the first order has timestamp 0, so any retention by age removed the start of the log at once | undated history is as old as the next dated checkpoint |
| A process crash between the renewal of a disk's identifier and that of its mark looked like a reboot; with `durability = "memory"` a new cluster then needed `accept-loss` | the mark announces the next identifier first |
| A client whose unacknowledged entries had left retention escalated for ever | it closes with an error |
| At the edge of retention, correct replicas split between "found" and "removed", so a read or a resumption can lack a quorum | first avoided by changing the random workload, which was wrong and is undone; memory nodes now publish where their history starts, and replicas refuse cached entries below it |
| After its clock stepped back, a restarted client was closed by its predecessor's opening | first avoided by not skewing client clocks; fixed by [consecutive session numbers](client-restart.md) |
| With f = 0, a client whose only running replica got a new key cannot learn that key | first avoided by keeping a second replica; a replaced node now presents the operator's signature on its key in the handshake |
| A second process with a replica's key overwrote that replica's term request on the memory nodes and exited. With two silent liars, the term never changed again (seeds 36637 and 53388 at `9efdbbc`) | a replica repeats a request for a later term every 500 ms |

The first sweep of seeds 1 to 100,000, at `d410e3a`, had 13 failures, all of liveness: six from the
crash during a first start and seven from the split at the edge of retention.

## Mistakes in the simulator

- Random runs changed the keys of unused clients only, never closed a session, and had no order time
  out. They now do all three; seeds 1 to 3,000 passed without a change to the product.
- The trigger for faults in the middle of a recovery waited for a message type that replicas never send.
- The random operator took replies to older commands for the acceptance of a replacement, and so changed
  a key in the cluster file that no memory node knew. Readers then judged one certificate differently,
  and a base was signed below a decision. The bug was in the test, but an operator who edits a key in
  the file got the same violation. The operator now signs the keys, and programs refuse an edited file.

## A violation of agreement after a key replacement

Seed 7774 of the extended generator made two correct replicas sign a base that lacked a decided batch.

1. A lagging memory node applied a replica's replacement while still in epoch 5.3. The others applied it in 7.2.
2. The certificate of 7.2 had the old key's signature, so readers took that node's copy for invalid.
3. The last batch of 7.2 was confirmed on that node and two others. A recovery read that node and the
   remaining two, and left the batch out.
4. A checkpoint of 7.2 then reached the node. Readers treat a checkpointed copy as open, so a learner
   now counted three confirmations.

The safety argument said that a copy's status depends only on the node's durable state. That was true, but
the state can change after the seal. The earlier 100,000 seeds missed it, and the model has no keys.

| Fix | Result |
|---|---|
| A checkpoint opens no copy whose certificate is invalid on that node | Not built. The node would count for nothing until the next epoch, while it shows as healthy |
| Everyone counts a copy that equals an open one | Unsafe: a learner could decide on one valid copy, which a read set can miss |
| Only a recovery counts it, and only if the open copy is in the read set | Chosen |

Reading the code for this found a second case. A reader that starts with the new cluster file takes the
new key for the initial one until some node reports the replacement. It checked rejected copies again at
that point, but not accepted ones. It now checks both. Each case has a `KeyReplacementRules` test.

## Mutants that had stopped working

CI checks only that a mutant's edit matches the sources. A full run found that one mutant no longer compiled, one named a test of
another program, and three survived. Two of those, `fast_quorum_of_three` and `one_echo_too_few`, had scenarios that crashed the followers.
Since a leader without a witness quorum proposes nothing, it never equivocated. The followers are now paused, and the scenarios check
that the leader writes. The third was `timeout_grows_in_outage`.

## The sweep at 5b1f123

Of about 940,000 seeds from 1 to 1,000,000, 15 failed. The table has what was known then; the files named `bug-*.md` have the causes. About 230,000 seeds at `3e30d85` had shown only four misses of P5.

| Seeds | Report | What the trace shows |
|---|---|---|
| 1745, 441255, 471201 | P4: the checker's merged stream lacks some slots | Seeds 1745 and 471201 have two generation changes. Cause unknown |
| 82117, 567384 | P6: a client resumed after too high a number | In 82117 it resumed in the old generation during `accept-loss`, got the generation error, and then resumed correctly. The checker probably judged the first resumption by the new generation |
| 656208 | P6: refused orders were delivered | It follows a generation change and a bounded resumption. Cause unknown |
| 172928 | P1: a subscriber did not catch up | Not analysed |
| 263129, 386807, 410718, 414604, 474713, 805257, 874993, 996106 | P5 | Not analysed; most are sessions |
