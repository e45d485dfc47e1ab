# A planned restart of a large gateway closed sessions as `superseded`

Found by an independent tester, which is a model. Of 18,000 members, 2,115 and 1,643 lost their handover, and so their resting orders.

**Cause.** All handovers started at once, and had 3 s together. Each costs every replica a signature check, and competes with the logins of the members that have left.

**Fix.** Each worker hands over 48 sessions at a time, and the others keep trading. (A session also counted while it drained, which was [a regression](bug-paced-handovers-outlast-restart-window.md).) The timeouts of the handover and of the exit start again at each one that commits.
On the receiving side, a worker opens 100 sessions at a time, and an opening that has waited 1 s for the replicas counts as four, unless [its key was refused](bug-revoked-logins-block-login-queue.md). The rest wait in the queue, where no timer runs.
One entry for all sessions of a lease would be cheaper, but needs a new log format.

The runs were on 32 cores at a load of 120 to 150, where the cluster took about 400 logins a second.

| Version | Result |
|---|---|
| 256 handovers at a time, and no limit of openings | 4,975 of 18,000 were handed over |
| 48 handovers and 100 openings | 2,730, and 10,894 leases expired. The wrong guess was a collapse of the logins: the program's watchdog still ended the process 6 s after SIGTERM |
| The watchdog follows the handovers | All 12,986 that the script waited for in its 25 s. With 6,000 members, one run handed over all, and one collapsed: an opening left the count after 2 s, so 400 a second were admitted however slow the replicas were |
| A slow opening counts as four | 6,000 of 6,000, with no rejection. Later, at a load of about 45: 18,000 of 18,000 in 6.1 s, in one run |

**Cost.** The exit takes as long as the handovers. In an outage, a worker rejects 100 or fewer logins every 5 s, and the others wait for their answer.

**Tests.** `limits/gateway_restart_cancels_many_members` and `HandoverWindowTest`.
