# A promotion or a restore dropped the archive's hold

Found by independent testers (models). With the archiving mirror down, the new generation's nodes removed 3,000 and 6,300 orders that
the archive lacked, and every command exited with 0.

**Cause.** Holds lived in the old nodes' control state, and in the `cluster.toml` that a node had read at its start. `promote` copied only the
retention rule, and `accept-loss` nothing.

**Fix.** Both commands [place the holds and releases](settings-across-generations.md) before the entry, and `set-retention` places the hold of each archive
in the operator's file before the rule. That also keeps a released hold from returning at a promoted site, and gives that site its access list before it serves anybody.

**Tests.** `standby/promotion_drops_archive_hold` and `history/restore_drops_archive_hold` fail at `3e9b97f8`.
