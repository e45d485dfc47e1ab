# A lying leader dates orders at the start of a past outage (open)

**Found by** an independent tester (a model) of [the fix of B14](bug-b14-stale-timestamps-after-outage.md).

**Symptom.** After an outage of 20 s, a leader that withholds clocks dated orders 22 s before their submission, for about 0.5 s until it was deposed.
A lying first leader of a new log can do the same.

**Cause.** Only the leader waits for a current time. Correct ingresses submit, and correct replicas acknowledge, while it is stale.

**Fix to try.** Let every ingress wait too, which leaves only the liar's own clients. Protecting those needs an authenticated submission time in
each entry. Neither was tried.

**Test.** The regression test `replicas/lying_leader_backdates_after_outage`, which is expected to fail.
