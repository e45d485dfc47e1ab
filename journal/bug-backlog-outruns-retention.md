# Retention outruns the acknowledgments of an outage's backlog

Found by a full run of the tests, in `core/outage_backlog_expires_leases`.

## How it showed

A 35 s outage left a backlog of about 2 GB under a retention rule of 300 MB. After the repair, 50 of 3,600 running clients closed with "the retention rule
removed entries before they were acknowledged". Four more runs of `32f1e3d` on an otherwise idle machine ended 25, 69, 2 and 0 sessions.

It may be a regression. Earlier full runs passed, and so did four runs of `4a8d190` and two of `3075501`. Those six shared the machine with a
compiler, which slows the backlog, so they do not settle it.

## Cause

Not traced. The backlog fills the retained size within seconds, so a client that misses its acknowledgments for that long, as during a move, probably finds its entries removed.
[Ignored delay surveys](bug-isolated-replicas-answer-surveys.md) and [the dials after them](bug-silent-standby-holds-raised-timeout.md) make clients move during an outage, and are the first suspects.

## Fix

The state keeps [each client's last outcomes](last-outcomes.md), so a move needs no entry that retention can remove. Delaying retention was not tried.

## Tests

`core/outage_backlog_expires_leases`, in which no session may end, and `CutOffClientScenario.LearnsItsOutcomeBeyondRetention`. The second
replaces a test with the same faults that expected the retention error.
