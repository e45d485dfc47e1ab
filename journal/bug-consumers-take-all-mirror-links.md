# Consumers locked the operator out of the mirrors

Found by an independent tester (a model).

**Symptom.** With over 1,024 consumers in the cluster, `status` showed running mirrors as `down`. `accept-loss` kept 10 of 510 slots, and `promote`
could not start.

**Cause.** Every incoming link counted against one limit: commands, servers, consumers' probes in an outage, and the idle links on which consumers
watch a standby.

**Fix.** Each role has its own limit, and a subscriber counts from its first read. Idle links have a limit of 10,240, or less if descriptors are
short. A link that the mirror closes now also leaves the tables of the site fence and the access list, where it had stayed for good.

A first version counted a subscriber from its first request. On a loaded machine, the set-up of the script with 1,100 consumers then failed
in 4 of 5 runs. The likely cause, which was not traced, is that their requests for the status filled both mirrors. Only a read counts now.

**Cost.** A standby's mirror holds up to ten times as many idle links.

**Tests.** `limits/full_mirror_hides_history_from_accept_loss`, `standby/consumers_lock_out_promotion`,
`MirrorScenario.OnlyReadingSubscribersCountTowardsTheConsumerLimit`.
