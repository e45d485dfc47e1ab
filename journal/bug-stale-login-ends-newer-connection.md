# A stale login whose close was lost ended the newer connection

Found by an independent tester, which is a model. The login waited in a paused gateway, and superseded the member's session on another one.

**Cause.** The gateway opened a session for a login of any age. [No dating can decide every case](gateway-logins.md), but here the member's end of the connection was gone.

| Option | Verdict |
|---|---|
| Reject a login that is older than 1 s | The script's pause is shorter, and a burst or a pause would reject live logins |
| Send a Debug packet, and wait for TCP's acknowledgment | Members would see a packet before Login Accepted |
| Send TCP keepalive probes if the peer has been silent for 250 ms | Chosen. The ages are the kernel's, and only a peer that is silent for 5 s more is rejected |

The probe precedes the login queue, so it keeps the queue's pacing, and follows the login's registration, so it keeps the order of arrival.

A first version continued at the answer. That comes at once after a silence of 1 s, and 0.75 s later after one of 0.25 s, so it reordered the logins of two paused gateways
(`gateway/later_packet_redates_old_login`). Every probe now takes 0.75 s, which is like a longer pause.

**Cost.** A login that has waited takes 0.75 s and up to a round trip longer. A proxy answers the probe for its member, so that limit stands.

**Tests.** `gateway/stale_login_ends_newer_connection`. `gateway/stale_login_costs_no_order` required a stale login to win after a silent close, which the probe now detects. It keeps that socket open instead.

**Review.** Checked by a model that did not write it: the limit behind a proxy holds, since the proxy's TCP answers the probe in both executions of gateway-logins.md.
