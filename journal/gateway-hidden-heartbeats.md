# A hung member behind its own backlog

A tester (a model) limited a member to 100 orders a second, sent 100,000 orders and let it hang with a working TCP connection. The gateway stops reading at 65,536
waiting orders, and counted the member as live meanwhile. So its orders kept committing and its resting orders stayed, for minutes instead of the heartbeat timeout.

## What no process can tell apart

Take two members that have each written N bytes of orders, of which the gateway and its kernel hold fewer than N. The first then hangs. The second is live, and its heartbeats wait in
its own kernel behind the orders. Both kernels send the same segments and acknowledge the same answers until the gateway has read the N bytes. A gateway with bounded memory
must therefore either keep the hung member or close the live one.

Closing is the safer error. The live member logs in again and resends what has no answer, so no order is lost or doubled. Keeping a hung member trades its stale orders and
withholds its cancellations, which nothing undoes. The gateway makes the same choice for a slow reader.

| Option | Verdict |
|---|---|
| Keep the session, and tell the operator to suspend the member | The former behaviour; it needs somebody to notice |
| Ask TCP when data last arrived | Works only while the backlog fits the gateway's receive buffer. Beyond it, each read lets a hung member's kernel send again |
| Read further ahead | Moves the bound, at several MiB per member |
| Fill the member's receive window with padding | A member that is blocked in `send` does not read either |
| Close whenever the input has been full for the timeout | Closes a live member that only sends faster than the cluster commits |
| The same, unless 4 MiB have arrived in that time | Chosen. That is Linux's default limit of a send buffer, so the member has written since the period began |

A hung member is closed after one period of 30 s, or two if it had been sending over 140 KB a second. A member with a larger send buffer can take one more period per 4 MiB.
A login's shorter timeout does not apply, because a failover can fill the input of a live member for seconds.

## Cost and tests

A live member that stays 65,536 orders ahead for 30 s, at under 140 KB a second, is now closed, and a Debug packet says why. That includes a long outage.

`gateway/hung_member_behind_backlog_keeps_session` takes 31 s. Without the fix, the session was still open after 180 s. In one run by hand, a member with 2,000,000 orders of 30 bytes and a limit of
10,000 a second was still connected after 70 s and 701,548 answers. `BacklogTimerTest` covers that case and the pauses.
