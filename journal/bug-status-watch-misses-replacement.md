# `status --watch` showed replaced nodes as down

Found by an independent tester (a model) of the operator's tools.

**Symptom.** After `replace-memory-node` for three nodes, a running `status --watch` showed their healthy successors as `down`.

**Cause.** It read `cluster.toml` once, and kept expecting the old keys.

**Fix.** It reads the directory again before each report, and keeps the last valid configuration if that fails.

**Cost.** One load of `cluster.toml` a second.

**Test.** `admin/status_watch_misses_replacement` failed before.
