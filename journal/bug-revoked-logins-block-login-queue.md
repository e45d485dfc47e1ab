# Retries of revoked accounts delayed valid logins

Found by an independent tester, which is a model. It was a regression of [the limit of openings](bug-gateway-restart-cancels-many-members.md), and in no release.

**Symptom.** While 30 revoked accounts retried their logins, a valid login took up to 3.0 s on an idle cluster. With 300 the tester measured 13 s.

**Cause.** A refused key is rejected only at the opening's timeout of 5 s. Until then it counted as a slow opening, as if the replicas were saturated, and 25 of them filled a worker's limit.

**Fix.** An opening stops counting once a quorum of replicas has refused its key. That also covers a replaced or unregistered key. The slowest valid login then took 0.05 s with
30 revoked accounts, and 0.96 s with 300, at a load of about 120 on 32 cores.

**Cost.** The limit does not bound refused logins, as in release 0.4.0.

**Test.** `gateway/revoked_logins_block_login_queue`.
