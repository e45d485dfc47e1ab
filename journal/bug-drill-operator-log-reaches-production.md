# A restore drill reached production through the operator's log

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Production re-keyed three replicas after a backup. A drill restored that backup with the current `operator-log` and its
older `cluster.toml`. The drill's test order committed in production.

**Cause.** [The earlier fix](bug-restore-drill-writes-to-production.md) checks only the backup's replacements. `accept-loss` repeats those of the
log, with production's addresses, and the drill's clients follow them.

**Fix.** Before it seals a node, `accept-loss` refuses a log whose last replacement of a node is newer than `cluster.toml` and has another address.

**Cost.** If a replacement with `--host` was interrupted before it wrote `cluster.toml`, the operator must enter that host there first.

**Test.** `restore/drill_operator_log_reaches_production`. It failed before the fix.
