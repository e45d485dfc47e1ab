# C11: retention needed three peers where two survived

Found by independent testers (models) of restore and of the admin commands. Rebuilt nodes mirrored for ever,
and a majority of the nodes lost the rule.

**Cause.** A node gave up a gap, and adopted a stricter rule, only on the word of three peers.

**Fix.** Once a majority has accepted a rule, `set-retention` confirms it with a rising number. A confirmed
rule spreads from one peer; the rule of a failed command still does not. A node gives up a gap that no
reachable peer holds if the same rule has removed it on one peer. That change alone did not end the mirroring,
because the rebuilt nodes had no rule.

**Cost.** `set-retention` takes a second round. A rule from 0.2.0 is unconfirmed until it is set again.

**Tests.** `restore/mirroring_never_ends_after_loss`, `restore/retention_lost_on_majority`,
`admin/retention_rule_lost_on_majority` and `RetentionTest`.
