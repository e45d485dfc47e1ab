# The standby site

**Problem.** The loss of a site lost everything since the last backup, and a cluster could not change its size. Mirrors and memberships existed, but no command joined them.
A planned promotion must lose nothing with two liars and two dead memory nodes, and trading must resume within 5 s however long the history is.

## One cluster file

| Option | Verdict |
|---|---|
| A file for each site | The old nodes, the clients and the standby's mirrors each need both sites. An operator would have to know which file goes where, and when. |
| The directory keeps the old file, and a marker redirects its commands | The second standby would be nested in the first one's directory. |
| One file with a `[standby]` table; a node finds its site by its key | Chosen. Copying the operator's file to any host is always right. After the promotion it stops an old node from starting. |

The signed promotion is the first generation of the next membership, so it needed no new statement.

## What the new nodes get before they vote

| Option | Verdict |
|---|---|
| `accept-loss` as it is | It reads every checkpoint and batch of the history, while the nodes are sealed. |
| The waiting nodes copy the log all the time | Five more copies over the link, and a second kind of learner inside a memory node. |
| The newest checkpoint and its tail, after the seal | Up to 32 MiB and its replay would fall into the pause. |
| The same before the seal, in rounds, and only the rest after it | Chosen. The older history follows through `Backfill`, with the site's mirrors as further sources. |

None of the first three was built. A node that copied a whole gap from a mirror in one piece would have one interval without checkpoints for good, so a mirror
serves only intervals that were split first.

## The recovery base of sealed nodes

A sealed node shows itself as waiting, so `accept-loss` treats it as a disk that may lack writes. It then takes the longest log, and shares only what the disks prove decided. With two nodes
dead, three disks cannot prove a decision of the fast path, which needs four. So the seal now records that the node was voting, and with which unverified epoch. `promote` restores that table
and applies the consensus rule for a new epoch. The record makes a repeated command reach the same verdict, and keeps an empty node out of the read set.

The fence of the mirrors follows the seal in a planned promotion. In the other order, a failed seal would leave a trading site with a fenced standby.

## The sources of an unplanned promotion

Fault tests found two losses. In each, the standby's mirrors lacked 100 of 200 acknowledged orders, and the promotion kept 100.

- An ordinary mirror and its archive held all 200, but only the standby's mirrors were read. `promote` now ends with the tail reader of `accept-loss`.
- Two of five old memory nodes held all 200. The fence came first and needs silence, so the command made the operator stop them. Reading them before the fence would not
  help, because the repetition starts its copy again. So the seal now precedes the fence in every promotion. The cost: if `--old-site-is-stopped` is false and the operator
  reaches only a minority, that minority is sealed although the fence is then refused. That loses no order, and the former sequence did.

## An interruption within the last step

If a minority has entered the generation, a fresh attempt would leave those nodes with a history that it abandons. A new generation on top of theirs would have to seal nodes that may be trading.
So the repeated command sends the same generation to the nodes that hold the copy, unless an entered node shows that a majority has voted.

If no node has entered, the repetition signs another generation. Consumers could not tell two lossless continuations apart, so it counts as lossless only if a majority still holds the
copy for the first one, which proves that it never traded. Without a checkpoint in the history, or after a further interruption, that proof is missing, and sessions close.

That report of a loss was false, so the proof changed. Each store now records the first generation for which the operator sealed it. If a majority has a number no higher than
the first signed generation, those stores predate it and have not entered it. The seal's own number cannot serve, since an erased node also takes it from a peer. A record in the operator's log
would have covered the further interruption, but not the history without a checkpoint. `promote` also writes `cluster.toml` last, since a repetition after that write skipped the retention rule.

A tester then found that an unplanned promotion kept 100 of 12,101 slots with only a warning, if retention had removed the batches between the standby's copy and a survivor's history. The command
now fails until an option gives that history up. Continuing from the survivor's oldest checkpoint would keep more, but copies its whole retained history while no site trades; it was not built.

## The lag over 40 ms

I expected an ordinary mirror to keep up, since the nodes push the payloads. At 300,000 orders/s it was `lagging` from the first second. With 31 MB/s of 1,000-byte orders its lag rose to 12 s within
the 12 s of the load, while the link carried 1 GB for three mirrors that stored almost nothing. A mirror that had missed some payloads read 256 KiB per round trip, queued behind pushed payloads which it
then evicted from its 8 MiB cache. Two nodes push each payload, which doubled the waste. A promotion from that state read the missing 24 MB at the same rate, and paused for 5.7 s.

| Option | Verdict |
|---|---|
| Follow a mirror at the active site, whose protocol has a window | It needs a process that the default set-up lacks. Not measured. |
| Watch only digests, and pull the batches with streamed reads of up to 16 MiB | Chosen. The same load: a lag of 0.10 to 0.31 s. It costs one round trip, and each batch crosses the link once for each mirror. |

The streamed reads and the digest-only watch were measured only together. While a window of the log is in flight, the learner does not also ask for the history: each gap between two frames would start
another request. Each trim still fails one read and moves the mirror to another node, which shows as the higher samples. Until the first reply has measured the latency, a read can be sent twice.

At 300,000 orders/s, three runs had a median lag of 0.12 to 0.13 s and a highest of 0.28 to 0.37 s. Trading paused for 1.4 to 1.7 s. The machine was not idle.

## What else I had missed

- `accept-loss` during the backfill took the older history for lost, although the mirrors held it. It now counts them.
- A node that dialled a mirror before that mirror had seen the promotion was admitted as a node of another site, and never got an answer. A test failed one run in four.
- Sealed nodes close the links of replicas, so each waiting replica logged ten lines a second. A standby's nodes now keep those links.
- My first test of the distant mirror passed without the change, because its backlog fitted the cache. It now counts the bytes on the link.
