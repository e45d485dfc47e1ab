# With a standing vote, `transfer-leadership` elected another replica

Found by an independent tester (a model). With one or two fast clocks, another replica led, the command waited 20 s with the directory's lock, and a halt waited behind it.

**Cause.** A replica with a suspicion keeps requesting term t + 1. The transfer's requests for t + k arrive one by one, so the (f + 1)-th highest is first t + 1.
Each replica then dropped the transfer, because the term had changed.

**Fix.** It keeps the transfer until the term has reached it.

**Test.** `replicas/transfer_reaches_wrong_replica` fails at `3e9b97f8`. It runs with timeouts of 2 s, because with two standing votes any stall of the machine correctly changes the leader.
