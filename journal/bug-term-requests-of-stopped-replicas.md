# The term requests of stopped replicas still counted

**Found by** an independent tester (a model) of the replicas, as a lead, and reproduced in the simulator.

**Symptom.** After two replicas that requested later terms had been stopped, one reset link deposed a correct leader.

**Cause.** A memory node kept a replica's request until that replica sent another, or its key was replaced.

**Fix.** A request ends with its link. A running replica already repeats it on each new link.

**Cost.** None is known.

**Test.** `ElectionScenario.TermRequestsOfStoppedReplicasDoNotCount`.
