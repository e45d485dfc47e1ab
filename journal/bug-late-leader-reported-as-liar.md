# An alert called a late leader a liar

Found by an independent tester (a model) that checked a record of requests, as a lead.

## How it showed

In seven runs with faults and no liar, `lies_detected_total{kind="censorship"}` rose, which fires
`FencelineLieDetected`.

## Cause

The rule treated a vote that rests on timing like the proof of a lie.

## Fix

Censorship and clock skew fire `FencelineLeaderLate`, whose text names both causes. It has the same severity, so a lying
leader is reported as urgently as before.

## Cost

Alert routing that names `FencelineLieDetected` needs the second name.

## Tests

`tests/unit/monitoring/alerts_test.yml`, whose earlier version required the old alert for a vote on censorship.
