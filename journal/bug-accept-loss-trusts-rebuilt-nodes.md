# `accept-loss` decided whether history was lost without asking the mirrors

Found by an independent tester (a model).

**Symptom.** Five memory hosts that were installed anew from their bundles started generation 0 again. `accept-loss` said that a majority was intact, although the mirror and its archive held 100 other orders.
At a promoted site whose mirror restarted during the backfill, it did the opposite: it started a generation and signed about 7,800 of 8,001 slots as lost.

**Cause.** The decision read only the memory nodes and those mirrors of the site that happened to answer.

**Fix.** Before it reports no loss, the command compares each mirror's and archive's generation, length and digest with the nodes, and refuses with the remedy if one holds another history. It warns of a source that it cannot read.
Before it starts a generation, [every source](one-planner.md) must answer or be given up.

A first version passed the refusal and then kept 0 slots, because the mirror had spliced both histories, and an interval with a wrong digest counted as lost. Such an interval now needs `--skip-unreadable-data` if a mirror or an archive supplies it.

**Cost.** With an intact majority, the command reads up to two checkpoint intervals for each source.

**Tests.** `history/rebuilt_hosts_splice_histories` and `history/accept_loss_in_backfill_drops_history`.
