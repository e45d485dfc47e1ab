# E14: eight seeds waited 5.2 to 7.4 s

Found by the simulator, and traced at `b1a8ac1` with unchanged traffic hashes. Two of the three causes are fixed. **The third is open.**

| Seed | Causes | What the trace shows |
|---|---|---|
| 263129 | 3, 1 | The resumption's query waited 2.6 s at a liar |
| 805257 | 3, 1 | The same for 2.5 s, at both liars |
| 410718 | 3, 1 | The attestation was still waiting at a liar after 1.9 s |
| 996106 | 2 | Half-open links to two rebooted memory nodes halted the log for 3 s. The client then stayed at a slow liar for 3.5 s |
| 386807, 874993 | 3 | Nine and eight moves committed, each after the client had sent a later one |
| 414604 | 3 | Nine did. A silent leader added 1.6 s, its raised timeout |
| 474713 | 3 | The client left a correct but slow ingress, visited both liars, and repeated its read each time |

All but 996106 have 1% loss per frame and 25 to 51 clients. Five of them have a quarter to a tenth of the default timeouts.

## 1. A raised timeout protected a liar that withholds answers

The liar acknowledges the move and answers the delay survey. The others report a slow log, so the client waits for its whole timeout.
A query needs no move, so at each check that keeps the ingress, the session now also sends its queries to one other linked replica.
That costs one copy of each per configured timeout.

`SlowRecovery.RaisedTimeoutIsNotSpentAtAnIngressThatWithholdsOnlyAnswers` waited 7.9 s before.

## 2. The client ignored its survey when it timed out

When its timeout grew, it stayed even at an ingress that the survey showed as silent. When it left one, it tried the other silent
ones first. It now leaves a suspect ingress, and goes from a silent one to a replica that replied, if w did.

`SlowRecovery.SessionResumesBehindDeadLinksAndThreeSlowLiars` waited 6.9 s before. With both fixes applied to `b1a8ac1` from the
end of the faults, the first four seeds wait 3.0, 2.1, 3.6 and 4.0 s, and the other four still fail.

## 3. Moves supersede each other (open)

A loss stalls a link for 200 ms, and a commit takes up to 1.7 s. The client moves on before its move commits, and needs a new one.
The survey waits only a quarter of the configured timeout for replies, so it takes a stalled link for a liar.

Each variant ran once on `b1a8ac1`, with 50 clients that open sessions, two silent liars and an eighth of the default timeouts.

| Variant | Runs over 5 s | Without it |
|---|---|---|
| No early move before 500 ms | 9 of 100 | 5 |
| Also at least 500 ms for a move under a raised timeout | 7 of 100 | 5 |
| Always move to a replica that replied, if w did | 35 of 500 | 13 |
| The fixes above, with the liars at varying positions | 28 of 500 | 29 |

With the later changes to clients and replicas, that scenario failed in 0 of 500 runs without these fixes, and in 3 with them.
On 693 random seeds with such a network and at least 24 clients, these fixes make no clear difference:

| Code | Over 3 s | Over 5 s |
|---|---|---|
| `b1a8ac1` | 3 | 0 |
| `1f09f1a`, which renews leases through n − f replicas | 10 | 2 |
| `5a6e8c7`, whose simulator also keeps links cut | 17 | 4 |
| With these fixes | 18 | 3 |

The rise in the second row is not explained. Nine of its ten seeds use leases, against three quarters of all seeds.

At `4a8d190`, the slowest session of that scenario took over 3 s in 32 of 500 runs, and over 5 s in none. Two more attempts changed
nothing, and were reverted:

| Variant | Runs over 3 s |
|---|---|
| A survey waits 1.5 times the round trip of the last one, up to three quarters of the timeout | 33 |
| An ingress that reports a short delay gets only the timeout of a move | 32 |

`SlowRecoveryAtScale.SessionsOpenOnALossyNetworkWithShortTimeouts` is expected to fail, depending on the schedule. Seed 5520 had
[another cause](bug-isolated-replicas-answer-surveys.md).

## Cost

The first fix sends one more copy of each query per configured timeout. The cost of the second was not measured.

## Other failures seen

At `5a6e8c7`, with or without these fixes, seeds 438 and 2191 miss P5 under lasting link cuts, after repeated leader changes. With the
fixes, they are the only failures among seeds 1 to 3,000. Neither is analysed.

At `f25b7cb`, both pass, and so do the eight seeds above, perhaps only because their schedules have shifted. The only failure among seeds 1 to 3,000
is 2963, which has [another cause](bug-read-revisits-failed-replicas.md).

At `a057335`, ten of seeds 3,001 to 33,559 failed. Seeds 30786 and 33559 wait 5.0 and 6.1 s under 1% loss, and were not analysed further.
The others showed [skewed clocks](bug-skewed-late-opening-supersedes-successor.md), [raised timeouts](bug-isolated-replicas-raise-client-timeout.md)
and [a hidden wait](bug-moves-hide-waiting-client.md).

At `b06c0b9`, seed 68 waits 5.2 s, with 59 clients, 1% loss, slow machines and a leader timeout of 11 ms. The client's only status was
answered after 0.9 s, so [a repeated status](bug-fast-clock-rejects-newest-login.md) is not the cause; without the repetitions before a first session, another client waits 5.3 s.
The other 4.7 s passed in the opening and the resumption, with 36 ingress timeouts in the run, which fits the third cause. The seed passes at `e2780f6`, perhaps only because its schedule has shifted.

Of seeds 1 to 10,000 at `bbb220f`, seed 7600 resembles these: a session waits 5.2 s among about 50 clients, with a leader timeout of 16 ms. Its cause was not traced.
