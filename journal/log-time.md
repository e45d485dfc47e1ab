# Bounding the log's time

## The problem

Version 1 took the leader's timestamp, limited to 10 s per batch, and followers deposed a leader whose clock was ahead.
The deposition came too late: a correct leader whose clock was a day ahead for one second left the time 43 minutes ahead,
and a liar's burst of batches 40 days. The time never decreases, so it then froze.

## Options

| Option | Why not |
|---|---|
| A smaller step per batch | The leader chooses the number of batches |
| Replicas refuse to acknowledge a future timestamp | The batch is decided anyway, and subscribers deliver it |
| Memory nodes refuse it | They would parse batches, and a wrong clock would stop trading |
| Each bundle carries its ingress's clock | Bundles are unsigned, so the leader forges them |
| Skip a bundle whose ingress's clock is far above the log's time | Withheld statements would become censorship and need no rule of their own, but wrong clocks would stop trading |
| **Signed clock statements in the batch header** | Chosen |

The state keeps each replica's latest clock, and clamps the leader's timestamp between the w-th highest and 2 s above it.
At least one correct replica has stated that value or more. The cost is about ten signature checks a second per learner.

## Details that the first draft missed

- A statement from a clock that was briefly wrong could be saved and replayed later. Statements carry the signer's batch
  count, and a later one replaces an earlier one even if its time is lower.
- Replicas' keys change, and `cluster.toml` holds only the newest. A replay that used it would differ between learners. A
  signature therefore carries its operator-certified key, and the state records the newest key that it has seen.
- With f = 0 the witness quorum is one replica, whose clock can still be wrong. A plain majority would freeze the time once
  three replicas are down, although trading goes on. The quorum is a majority of the replicas in the last two rounds of statements.
- Before any statement the time would be 1970, and retention by age would delete such orders at once. A batch with bundles
  is invalid until a witness quorum has stated its clocks.
- The state cannot tell the last genuine version 1 batch from one that a liar writes just after the upgrade. So the time may
  fall once, when statements first bound it. That also repairs a released cluster whose time is frozen ahead.

## What remains

A lying leader can withhold statements, so that the time stands still until the replicas depose it. Directly after an
outage, that time is the one at which the outage began.
