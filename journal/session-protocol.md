# The session protocol: departures and holes

This entry began before [the ingress design](ingress.md), which removed escalations, complaints and spare followers.

The session layer of the original design was argued and not modelled. These points came up while turning it into
code. The costs are estimates from 50 us per signature check, unless marked as measured.

## Departures

| Design | Built | Reason |
|---|---|---|
| An escalation signs the pending orders | one signature over a run of up to 64 KiB | With a silent leader at peak, 250 ms hold 75,000 entries: 3.75 s of checks on each replica's core thread, against 0.1 s for 2,000 runs. |
| After a failed MAC the leader relays all MACs, late ones too | the client sends a mask, and the leader waits for w others | One `send` per acknowledgment instead of up to three. A wrong mask harms only its client, which clears it when it escalates. |
| Direct replies carry MACs, complaints carry signatures | neither | Both travel on the authenticated link and are never relayed. |
| A barrier is a session entry | also a barrier without a session | Opening a session for `fenceline read` would close the session of the trading process. |
| The MAC covers session, sequence, slot and digest | also the term and a global entry number | See hole 1. The number lets followers send bare MACs, 16 bytes an entry, and locates old entries. |

## Holes

Each has a unit test or a simulator scenario.

1. **The client cannot know "the term that tampered", nor that it ended.** Leader hints are untrusted.
   A liar that hints a later term makes the client stop signing early. The term is now part of the
   attestation. A client could also name a far future term and make all learners check its signatures
   for ever, so the value is capped at the term of the opening.
2. **A key change can depose a correct leader.** The leader verifies an opening under key K and proposes
   it behind an undecided change to K'. Learners then find an invalid signature. The leader now proposes
   nothing while a registry change is undecided: one round trip per change.
3. **A client can frame a correct leader as a censor.** It escalates a validly signed run whose second
   entry needs its own signature and has a bad one. The leader must drop it, and followers that time
   "the next sequence number" expire. A timer now ends before any entry whose signature the follower
   has not checked.
4. **An outage expires every forwarding timer.** After a partition of the memory nodes, the first decided
   batch would depose a correct leader. Timers run on a clock that advances only with decided batches,
   by at most a third of the timeout per step.
5. **Overload turns into suspicion.** Every client escalates, and "forwarded orders get priority" is then
   empty: 2,000 runs are 128 MiB. A follower times at most 32 runs or 256 KiB at once, and the leader
   limits its undecided bytes, so the priority queue is always short.
6. **Followers can fall behind without limit.** The fast path waits for no follower, but acknowledgments
   do. The leader stops proposing while a needed follower is 32,768 entries behind and still advancing.
7. **A bounded timestamp step never catches up after an outage** if the log is quiet. The leader writes
   empty batches until the log's time is current. The first timestamp of a log stays unbounded; fixing
   that needs a creation time in the cluster file or votes on time.

## Requests without a session

Escalation covers session entries only. A lying leader could therefore ignore its own replacement, a
client's revocation or a read-only client for as long as it led. The docs called that a limit, and random
runs had no read-only client.

Followers now time the operator's next registry change on the censorship clock, which stands still in an
outage. They need not forward it, because the operator is trusted to have asked the leader. A client is
not, and its read barrier took four attempts:

| Design | Result |
|---|---|
| A retry that is 800 ms overdue counts as the client's complaint. No forwarding, since a barrier is unsigned | Seed 1908 missed the 5 s bound: the client kept its doubled timeout across two censors |
| 600 ms, and the client starts again at 50 ms with each leader (`51925b8`) | Seed 13734: a client that heard too few replicas spent its complaint budget on two correct leaders |
| Only a follower that has not seen the barrier decided counts the retry (`70e2e48`) | Seed 85840: the client had spent its budget earlier in the run, and a censor then led unchallenged |
| Followers forward and time retries, and the leader limits each follower's rate | Chosen. It needs no budget, and a client that cannot reach a correct leader no longer deposes it |

Reusing complaints looked cheaper than a new message, and was the wrong guess: a budget suits only
accusations that followers cannot check.
