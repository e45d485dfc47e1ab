# Fencing the old site, and following a promotion

## The problem

After the loss of a site and a restore elsewhere, the old site could start again. It recovered from its disks as after any power cut, and
acknowledged orders for slots that the new site had assigned. Only processes that had already seen the new generation refused it. With a
standby there is a party that the old site can ask. All options below were compared on paper; none was a matter of speed.

## When a node may vote

| Option | Verdict |
|---|---|
| A lease from the standby, renewed all the time | Also stops a site that is merely cut off. But the loss of the standby or of the link then stops trading, so the standby lowers availability. Rejected |
| Every restarted node asks | Simple, but a rolling restart would need the standby. Rejected |
| Ask in `Rejoin`, where it detects a restart of the site | A majority of crashed processes keeps its marks and never passes there, and `accept-loss` and `vote-from-disk` end the wait in other places. Rejected |
| One permission per process, beside all other states | Chosen. It hides the node from readers exactly as an unconfirmed store does, so no transition of `Rejoin` changed |

Permission passes from peers only if so many have it that the rest are no majority. Take a moment at which a majority is down. The first later
process that gets permission from peers heard them after its own start, so all of them ran at that moment, and they are too few.

The quorums are asymmetric: half of the mirrors for the fence, a majority for the permission. With two mirrors, a promotion then survives one
dead mirror, and a restart of the old site needs both or the operator. The promotion is the emergency, so it gets the smaller quorum.

Nodes store the standby's addresses, which its mirrors send them. Reading them only from the cluster file would make the fence depend on a
file that the operator must copy to hosts which otherwise never need it.

## What "has just asked" means

- First idea: refuse if a majority of the old nodes has asked. With three mirrors, each of three nodes can get its permission from another pair, so
  that no mirror sees a majority. One node that may vote is therefore enough for a refusal.
- Refusing every request within 2 s of the last question would fail each promotion that follows a crash quickly. The mirror instead holds the request
  until the 2 s are over, and refuses only on a newer question.
- Sealing a node when it sees a fence would turn a refused promotion into an outage, because one mirror can accept while another refuses. Only the signed
  generation seals. A check of all mirrors precedes the fence, so that a fence never has to be lifted.

## The remainder

Execution A: the old site is destroyed, and the operator promotes. Execution B: the link between the sites fails, and the operator does the same. The standby
and the operator's command receive the same messages in both. Execution C: the standby is destroyed. The old site receives the same messages in B and C. A system that
trades in A and in C therefore trades at both sites in B. The same argument holds for a restore at a site that the old nodes have never heard of.
docs/internals/site-fence.md states this as a limit.

## Following

- **Who watches.** A watcher in each client would cost 10,000 connections for 2,000 clients, and does not fit shared links. There is one for each poller. Starting it
  only after a stall would leave idle clients at the sealed site, and couple it to every core's timers. It waits on idle links, so it sends nothing.
- **What proves a promotion.** The generation numbers of f + 1 new replicas would need no new message. The signed generation needs only one correct server and trusts none.
- **Positions.** Keeping a gateway's session names could have been a mapping in the gateway, with another in the engine library and in every user's program. Instead a
  generation without loss continues its predecessor's *lineage*, and the libraries report the lineage. The gateway needed no change. An unbounded shared prefix would have done the
  same with no new field, but that prefix also limits what the former membership's keys can certify.
- **A wrong guess about lineages.** I assumed that a sealed site has one successor. If the new site is lost whole, the operator can promote from the sealed one again, and two
  histories would carry one lineage. My first fix let only the first signed generation of a membership continue a lineage. That was too strict: a command that was interrupted
  after signing then closed every client. A later one now continues it too, if a majority of the nodes proves that it never entered the earlier one.
- **Pending orders.** The new generation closes every session, which is a fence in the client's sense. So the existing resolution applies: ask which entries were applied, and
  encrypt the rest again. The client then signs one opening, for the next number. If another process has taken that, it closes, so it never takes an account back.

## What the tests found

The 670 random seeds of the first version passed, and so did its real-process tests. One of four repetitions of an unplanned promotion then hung in the backfill. A mirror admitted every
certified memory key that it did not know as a node of the *old* site, so a new node that dialled in the 40 ms before the mirror saw the promotion got no history on that link. The simulator had
missed it because its standby nodes presented no certified key. They now do, and a scenario delays the mirrors.
