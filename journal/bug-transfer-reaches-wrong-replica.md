# With a standing vote, `transfer-leadership` elected another replica

Found by an independent tester (a model). With one or two fast clocks, another replica led, the command waited 20 s with the directory's lock, and a halt waited behind it.

**Cause.** A replica with a suspicion keeps requesting term t + 1. The transfer's requests for t + k arrive one by one, so the (f + 1)-th highest is first t + 1.
Each replica then dropped the transfer, because the term had changed.

**Fix.** It keeps the transfer until the term has reached it.

**Test.** `ConsensusScenario.TransferOutlastsTheTermThatStandingVotesStartFirst`, with the mutant `transfer_ends_with_any_term`. The tester's script,
`transfer_reaches_wrong_replica`, passed 30 of 30 transfers after the fix. It is not in the suite: with two standing votes, any stall of the machine correctly
changes the leader, and with timeouts of 2 s it passed at `3e9b97f8` too, so it tested nothing.
