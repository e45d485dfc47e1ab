# A planned promotion signed what the standby's mirrors lacked as lost

Found by an independent tester (a model). This is the promotion's half; where a new mirror starts is a bug of its own.

**Symptom.** A standby was added while the active site still backfilled, so its mirror started near the end of the log. `status` said
"ready, current". The promotion printed "No acknowledged order is lost", and 93 to 99% of the retained orders were a signed lost range,
reported as expired. A mirror with its own limit, or behind an upstream with one, had the same effect.

**Cause.** `plan_promotion` took the mirrors' gaps for the work of the old site's retention, without asking that site, whose majority ran.

**Fix.** `RetainedHistory` counts a range as absent only if the old generation had lost it, or a node of the old site has expired it. It copies
the rest from the old nodes, [interval by interval](promotion-preconditions.md). `status` calls a standby ready only if its mirrors start no later than the site.

**Cost.** With such a standby the Copy step moves the history through the operator's host, while trading continues. The command says so.

**Tests.** `standby/way_back_loses_retained_history`, `standby/short_upstream_keeps_history` and `PromotionFaults.CopiesWhatTheMirrorsOwnLimitHasRemoved`.
