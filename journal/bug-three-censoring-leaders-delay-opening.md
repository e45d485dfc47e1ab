# An opening waited 5.7 s behind three censoring leaders (open)

Simulator seed 5006679 at `308cd93`, with seven replicas of which three lie. Later commits have other schedules.

## Cause

From a trace of the client's moves and timeouts:

| Seconds | Event |
|---|---|
| 1.91 | The faults end, except for the liars |
| 2.66 | After two terms that time out, replica 0 leads |
| 2.66 to 6.65 | Replicas 0, 1 and 2 lead in turn and censor, for 1.2 to 1.4 s each. The client's opening times out at seven ingresses |
| 5.74 | The client takes that for slow ingresses, and raises its timeout from 0.5 to 2.5 s |
| 6.99 | It moves again, to replica 0, which censors it for another 0.5 s |
| 7.55 | Replica 3 commits the opening. The resumption takes 0.06 s |

So the history lookups are not the cause. The liars take 4 s as leaders, and the client adds 0.9 s after a correct leader has taken over. I did not find why its ingress
between 6.65 and 6.99 s, which was correct, did not commit the opening.

## Fix

**Open, and not attempted.** To try: a timeout adds an ingress instead of replacing one, so that the first correct leader commits the opening at once.
