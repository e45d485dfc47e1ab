# A lying leader dated orders at the start of a past outage

Found by an independent tester (a model) of [the fix of B14](bug-b14-stale-timestamps-after-outage.md).

## How it showed

After an outage of 20 s, a leader that withheld clocks dated orders 22 s before their submission, for about 0.5 s until
it was deposed. After the first fix, the simulator still dated an order at a lying ingress 10.2 s early.

## Cause

Only the leader waited for a current time. Correct ingresses submitted, and correct replicas acknowledged, while it was
stale. On the fast path, a lying leader and a lying ingress decide an order without any correct replica.

## Fix

**Replicas.** Every replica waits: it submits no bundle, and holds back its MACs for other ingresses. The wait of 3 s starts again
at each of the next f terms, so it outlasts f lying leaders. An acknowledgment therefore shows that the log's time is at
most 4 s behind the entry's submission.

**Clients.** The MACs also cover the entry's timestamp. A client encrypts an order only if an acknowledgment proves a log time within
5 s of the order's acceptance (`LogTimeProof`). Otherwise it first moves its session to the same ingress. It trusts its wall clock only within
those 4 s, so a wrong one cannot stop it.

The first version stalled a client that polled only once a second: at each poll, its timeout replaced the acknowledged move before the
order left. A move that is acknowledged after the deadline now restarts the timeout (`LogTimeScenario.ClientThatPollsOnceASecond*`).

The state machine and the stored formats are unchanged, so stored histories replay as before.

## Options

| Option | Result |
|---|---|
| A wait of the replicas without a limit | Rejected. Liars could keep the lag where only one correct replica objects, and stop trading without a leader change |
| A minimum timestamp in the entry | Not built. It saves the round trip below, but needs a new format of the log, the data directories and the backups |
| Memory nodes refuse the fast path after an outage | Not built. They cannot tell a liar's write from a correct one that was in flight |

## Cost

With f > 0, the first order after 5 s without an acknowledgment takes two round trips instead of one, and adds a move to the log. If the client's clock
is over 4 s ahead, that applies after 1 s. A client that polls rarely sends that order at its next poll. In an outage, such an order ends as refused instead of unknown. An acknowledgment has 8 more bytes.

After an outage, each lying leader delays service until it is deposed. A replica whose clock is over 4 s ahead serves no
order for 3 s after its start or an outage, and for up to f + 1 times as long if leaders change meanwhile.

## Slow client clocks and session events

Liars could still date these early. None of the fixes changes a format or the state machine.

| Entry | Was early by | Fix | Cost |
|---|---|---|---|
| An order of a client whose clock is behind | 6.0 s | The client also measures the lag against the highest clock in its last status, continued on its monotonic clock (`ClockBound`) | A replica's clock that is ahead, or a lie, shortens the proof to no less than 1 s |
| An opening, and the close of the session before it | 10.3 s | With f > 0, a waiting replica also holds the statuses of sessions. A client signs its opening only after one | One round trip at the end of the wait. Open sessions are [exempt](bug-full-disks-hide-session-end.md) |
| A client's own close | 10.2 s | It needs the same proof as an order | A second round trip after 5 s without an acknowledgment |

A client whose clock is behind by less than the delay of a status on its way back does not notice that error.

## Revocations and releases

Neither passes through a session that could hold a proof. We first concluded that only a signed minimum timestamp, and so a new log format, could stop a lying leader. That was wrong:
a leader cannot backdate an entry that has not been signed yet, so it suffices that the signer waits.

| Entry | Fix | Cost |
|---|---|---|
| A revocation or key replacement | The operator already waits for f + 1 equal registrations with `is_current`. With f > 0, a replica now clears that flag while it waits for the log's time | None in normal operation. The replicas' wait is bounded, so a leader that withholds the time only delays a revocation |
| The release of a destroyed client's session | The lease sends a numbered `LogTimeCheck`, and signs the release after f + 1 confirmations. A waiting replica ignores the check | One round trip. After 1 s without a quorum the lease dials all replicas. After 32 advances of the lease time it releases without one |

| Rejected for the release | Why |
|---|---|
| Compare the clock statements in a `LeaseTimeReply` with the holder's clock | A liar receives current statements from its peers, and can show them to the holder while it keeps them out of the log. They prove the replicas' clocks, not the log's time |
| A flag in `LeaseTimeReply` | A release would wait up to a second for the next requests. Extra requests would use up the ingress's budget of proofs, which the renewals need |

An outage that begins after the confirmations dates the close at the outage's start, which is when it was requested.

## Tests

`LogTimeScenario.Lying*`, `LogTimeScenario.Liars*`, `LogTimeScenario.OrderNeedsAMove*` and the regression test `replicas/lying_leader_backdates_after_outage`.
Without the client's rule, three of these scenarios dated an order 10.2, 10.2 and 6.0 s early.
`LogTimeScenario.NoBackdatingOf*` cover the table, and failed without its fixes. `LogTimeScenario.NoBackdatingOfARevocationsClose` and `LeasedLogTimeScenario.*` cover the last section; without the replicas' hold, both closes were 10.2 s early.
