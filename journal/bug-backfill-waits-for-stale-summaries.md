# H1: after a promotion without a fault, reads of older slots waited up to 11.7 s

Found by an independent tester (a model).

**Symptom.** In about one promotion of four, the backfill stalled for 3.6 s with three mirrors, and for up to 11.7 s with five.

**Cause.** A promoted node read each mirror's summary before that mirror had entered the new generation. The mirror then ignored the link's requests, and the node
waited for one mirror after the other, with a doubled timeout each time.

**Fix.** The mirror answers such a request with `kUnavailable`. The node then renews that summary and goes on at once. A mirror of release 0.4.0 stays silent.

**Test.** `standby/backfill_waits_for_stale_summaries`. In one run of its twelve promotions with five mirrors, on a loaded machine, the waits were 0.1 to 0.3 s.
