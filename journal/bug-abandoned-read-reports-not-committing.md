# Abandoned reads caused a false "not committing"

Found by an independent tester (a model) of [the fix of D2](bug-d2-committing-without-acknowledgments.md).

## How it showed

`status` and `/health` reported an outage while orders were acknowledged, after a read had timed out in an earlier
outage, or readers had closed with a read pending.

## Cause

`StallDetector` counted a status query as unanswered although its client had left. A client that excluded all replicas
had the same effect.

## Fix

An ingress repeats an unanswered status query itself, without exclusions, until a quorum answers. An entry with w MACs
counts as answered even if its client excludes them.

## Cost

One query per 500 ms and ingress while none is answered.

## Tests

`HealthScenario.*`, and the regression tests `admin/abandoned_read_reports_not_committing` and
`admin/closed_reader_reports_not_committing`.
