# Paced handovers outlasted the 10 s of a planned restart

Found by an independent tester, which is a model. It was a regression of [the pacing](bug-gateway-restart-cancels-many-members.md), and in no release.

**Symptom.** 600 members were 20 s ahead of their rate limits at SIGTERM. The exit took 13.6 s, and 113 of them got `gateway_shutdown`, which cancels resting orders.

**Cause.** A member counted among the 48 active handovers while it drained, for up to 1 s, although a drain costs the replicas no signature check. That made 48 handovers
a second. The ports were closed meanwhile, so the first members had no gateway for over 10 s.

**Fix.** A member's turn still comes when the window has room, but it counts only from the close of its session. So all drains overlap, and drained members are paced as before.
Starting every drain at SIGTERM was the other option. It would stop every member with one order in flight from trading until its turn.

**Cost.** A member whose drain has ended can wait for the window, and takes no orders meanwhile.

**Limit.** The only gateway still has to exit and start within 10 s of its first handover.

**Test.** `gateway/paced_handovers_outlast_restart_window`. With the fix, all 600 were handed over, and the exit took 1.6 s.
