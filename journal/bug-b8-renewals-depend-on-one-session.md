# B8: live sessions expired whenever the renewer stalled

Independent testers (models) of the core, the gateway, the library and the network found it, with six triggers.

## Symptom and cause

All leased sessions of a poller closed as `lease_expired` while it was polled and the cluster committed. A renewal was an
entry of the poller's oldest session, and proved only the time of that session's previous renewal.

| The oldest session | Why the lease stopped |
|---|---|
| was revoked while it had no link | It never learned of its end, so it was never replaced |
| was always the next to be closed | It sent one renewal, and extending the lease took two |
| had a backlog of orders, or shared a link with one | The renewal waited behind them, in the client and the ingress. Each timeout discarded it |

## Fix

A `TimedRenewal` belongs to no session. It names a lease time that f + 1 signed clock statements prove, so one renewal
suffices and a withheld one gains nothing. The holder sends it through n − f replicas, on any member's links, and so needs
no acknowledgment, retransmission or choice of ingress. That answers both objections in [leases.md](leases.md). Renewals
overtake the queues of shared links and of the ingress. The list of renewers and its growth rule are gone.

| Option, not built | Why not |
|---|---|
| More renewers when one is 2 s late | All of them can have a backlog, and an outage wakes every idle session |
| Any committed entry renews | A lying ingress can invent entries for a dead client |
| A connection of the lease's own | Clients that share links are promised one connection per replica |
| The oldest member's links | Closing the sessions in order would lose each reply, so the member is random |

## Cost

- The log has a new entry kind. The old kind is still applied, so stored history replays unchanged; ingresses refuse it.
- A poller with a lease keeps links to three of five replicas, where a single client kept two.
- Its thread verifies three signatures per second.

## Tests

The regression tests `core/revoked_renewer_expires_all_leases`, `gateway/revoked_renewer_expires_other_members`,
`library/sequential_close_expires_lease`, `gateway/burst_expires_idle_members`, `core/outage_backlog_expires_leases` and
`network/order_burst_expires_live_leases`; `LargeLeaseScenario.*` and `IngressTest.BoundedNumberOfRenewals*`.

That dead clients still expire: `LeaseTest.*TimedRenewal*`, `LeaseScenario.LiarsCannotPostdateARenewal` and the unchanged
`LeaseLiarScenario.*`. The mutant `lease_time_from_one_signer` replaces `one_renewer_at_a_time`, whose code is gone.
