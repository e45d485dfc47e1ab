# A third leader that skipped memory nodes starved a subscriber

Found by an independent tester (a model) of [the fix of C7](bug-c7-subscriber-stalls-on-backup-path.md).

## How it showed

Three replicas lost their links to two nodes, and two of them were repaired. The third led for good, and a subscriber
that was cut from another node got nothing.

## Cause

On the backup path a learner needed the log on three of its own nodes. Followers deposed a leader that skipped nodes,
but only f of them, and over time more than f leaders can be faulty.

## Fix

An echo now also carries the length that its sender has decided, and the leader reports its own. A node keeps these in
RAM, and tells its watchers how much of its log w replicas have decided. One of those is correct, so one node suffices
for a learner, as on the fast path.

The votes against a leader that skips nodes are gone. Both paths have one rule: followers vote if a replica reports
starvation and a majority of the nodes lacks the reports of w replicas.

## Options and remainders

The first version let the leader write an echo region. A backup uses that region to mark a decided prefix, so the
leader's report is now separate from it.

## Cost

Eight bytes per echo and per log report. A leader that is cut from two nodes now keeps its term, on the backup path.

## Tests

`LinkCutScenario.SubscriberDecides*` and the regression test `replicas/third_leader_starves_subscriber`.
`LinkCutScenario.FalseStarvation*` checks the lead that liars could abuse the reports; it passed before the change too.
