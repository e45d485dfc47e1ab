# The cause of a close, and a gateway's planned restart

## The problem

A gateway ended every session with the same entry, which subscribers saw as `closed_by_client`. A logout, a reset, a heartbeat timeout, an
invalid packet and SIGTERM were indistinguishable. The example engine cancels on any close, so restarting a gateway emptied its
members' books: `gateway/planned_restart_keeps_orders` gets four cancellations of four with 0.3.0.

## The cause

The close entry now carries a cause under the client's signature, so no replica can alter it. A client can state only the causes that
are its own knowledge; an entry that claims `revoked` or `handed_over` is malformed. A session that its lease releases, because its `Client` was
destroyed, was also `closed_by_client`. For a gateway that is a login which timed out or was given up, so it is now `abandoned`.
Batches of earlier formats keep the old cause, since a replay must give the events that consumers have already applied.

## The restart

| Option | Verdict |
|---|---|
| Close at once with `gateway_shutdown`, and let each engine wait 10 s | An engine has no timer in log time, and an idle log delivers nothing to it. Every engine would need the same code |
| Leave the session open, and let the next login supersede it or the lease end it | The causes are false again. The engine could not tell the restart from a crash, the lease can end 9 s after SIGTERM, and the last order number stays unstated |
| Pass the session to the next gateway, without events | Needs a shared session key, or a close event with another session number than its opening |
| End the session at once, and defer only the close event until its cause is known | Chosen |

The deferral is in the state machine (`HandoverTable`), so all subscribers see one event at one position. Its clock is the lease time, which
liars cannot advance and which stands still in an outage. The deadline is 12 s: the 10 s of the promise, the login itself, and the 0.5 s steps of
the lease time. With the gateway's 1 s of draining, that stays within the 15 s of cancel-on-disconnect. An engine of 0.3.0 that cancels on every close
behaves as before.

Two things were missing from the first design, and came from reading the member's side:

1. The gateway closed the socket while its close entry was still in flight. A fast member then logs in elsewhere first, and the cause is
   `superseded`. The gateway now closes the socket only once the entry has committed, or after 3 s.
2. The documented recovery logs in twice, once to learn the end of the stream and once to replay. The first of those sessions ends as
   `disconnected` or `superseded`, which would cancel the orders after all. So a handover lasts until its deadline or the client's first order,
   and defers those causes and `abandoned` too. The price is that a member which returns and at once crashes is cancelled up to 12 s after the
   restart. A logout is never deferred.

If the cluster commits nothing during those 3 s, the log cannot learn that the stop was planned. It then holds what a crash leaves.

## A shutdown during a replay

`gateway/shutdown_cuts_long_replay` failed because its replay waited 4 s for a stalled index, and the shutdown allows 3 s. A shutdown now moves such a replay to the
replicas at once. One that needs over 3 s there still ends: the member has lost nothing, cannot trade while it waits, and continues sooner on another gateway.

## Tests

`HandoverTest.*` covers the state machine. `gateway/planned_restart_keeps_orders` and `gateway/closes_state_their_causes` run real processes, and fail with 0.3.0.
