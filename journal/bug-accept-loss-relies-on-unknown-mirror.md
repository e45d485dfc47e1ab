# At a promoted site, `accept-loss` left kept history on a mirror that the nodes did not know

Found by an independent tester (a model). It was a regression of [the single planner](one-planner.md).

**Symptom.** A promoted site got another mirror, and its nodes were later restored from a backup. Only that mirror had the later orders. `accept-loss` reported them as kept, but the nodes stayed `mirroring`, and reads hung.

**Cause.** The command copied nothing that a mirror of the site held. It left that to the backfill, which dials only the mirrors in the node's own `cluster.toml`.

**Fix.** `accept-loss` copies from a site's mirror as from any other. It leaves to the backfill only the ranges before every node's checkpoint, which no node takes from the operator.

**Cost.** The command takes as long as that copy, as it does at a site that was never promoted.

**Test.** `standby/accept_loss_relies_on_unknown_mirror`.
