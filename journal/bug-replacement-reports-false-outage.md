# A trading cluster reported an outage after `replace-replica`

Found by an independent tester (a model) of [the fix of D2](bug-d2-committing-without-acknowledgments.md).

## How it showed

With two replicas down, a third got a new key. The cluster reported "not committing" for 15 s while orders were
acknowledged.

## Cause

A client rejected the replica's MACs until it knew the new key, and `StallDetector` kept that rejection whatever was
acknowledged afterwards. A malicious client could do the same on purpose.

## Fix

A rejection ends when its replica returns. It also does not count while the log shows a client that has traded for 2 s
without a move, because a client without valid acknowledgments moves.

With only these rules, one of eight runs still reported an outage for 13.8 s, and four for over 2 s. Orders that follow a
move prove that its MACs were valid, so they now end all earlier rejections.

## Options and remainders

Only a client can check a MAC. So while no client trades, no node can tell a false rejection from a false MAC, or notice
false MACs at all.

## Cost

Liars that serve one client and send false MACs to the others raise no alarm.

That is from reading the code, and was not reproduced: `fenceline-faulty` cannot select the clients to which it lies. In a substitute, one
replica was down, two sent false MACs to all clients, and one client with an ingress timeout of 60 s kept submitting. Its orders soon stopped
committing, and in both runs the memory nodes then reported "not committing" and the correct replicas no tolerable failure.

## Tests

`HealthScenario.Accusation*` and the regression test `admin/replacement_reports_false_outage`.
