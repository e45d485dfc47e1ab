# A standby whose mirrors had `--upstream` fenced nothing

Found by an independent tester (a model). `status` showed the standby as ready, and after a promotion both sites acknowledged slot 101.

**Cause.** A mirror announced the standby on its source's links to the memory nodes, and a mirror with upstreams has none.

**Fix.** `StandbyAnnouncer` dials the memory nodes itself in that case, and announces again when `cluster.toml` changes. A standby is `ready` only
once a memory majority stores its list. Refusing such a standby would have been less code, but a remote site is what `--upstream` is for.
It costs one idle connection from each such mirror to each memory node.

**Test.** `standby/upstream_standby_leaves_site_unfenced` fails at `3e9b97f8`.
