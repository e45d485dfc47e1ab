# A deposed leader committed an old order when it next led

**Found by** an independent tester (a model) of clients' records, from a lead of the tester of the replicas.

**Symptom.** An order with an unknown outcome, whose client had exited and whose ingress had restarted, was delivered 15 s after a
partition's repair, at a transfer of the leadership. The delay had no bound.

**Cause.** Only the sender's next submission removed its bundles from a `ProposalQueue`.

**Fix.** A term change empties the queues. That loses nothing of a running ingress, which resends its bundles in every epoch.

**Cost.** None is known.

**Tests.** `ProposalQueueTest.DoesNotProposeBundlesOfAnEarlierTerm` and the regression test `replicas/stale_bundle_commits_later`.
