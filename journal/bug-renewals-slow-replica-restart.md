# Renewals slowed a replica's restart

**Cause.** The checkpoint interval counted only bytes. With 2,000 leases in a quiet market it held about 100,000 renewals, and a replica that
started checked every signature again: 3.6 s on idle cores, as a tester (a model) measured.

| Option, judged on paper | Verdict |
|---|---|
| Add a cost for each signature to the history's size | That size is in the signed state. Replicas that start from different checkpoints of an earlier release would compute different sizes for ever. Small intervals would also fill with clock statements. |
| Skip the signatures during a replay | A decided batch can hold invalid ones, which decide what applies. |
| Count the signatures in the state from format 7 on, and take a checkpoint every 16,384 | Chosen. It covers openings and signed bundles too. |

**Tests.** `Follower.SignsACheckpointWheneverTheSignaturesFillAnInterval`.
