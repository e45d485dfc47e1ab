# `set-retention` succeeded on the replaced site

Found by an independent tester (a model). After a promotion from the standby's copy of the operator's directory, `set-retention` in the
original directory changed only the sealed nodes, and exited with 0. The trading site went on deleting. `export` printed half of the orders.

**Cause.** The operator's commands read `cluster.toml` and ignored the signs of a promotion, and a replaced node accepted settings.

**Fix.** A replaced node refuses every setting. `admin` refuses, and names `promote`, if a server or the directory shows the promotion.
`export`, `backup`, `verify` and `inspect` refuse if the directory records it.

**Test.** `set_retention_reaches_replaced_site` fails at `3e9b97f8`.
