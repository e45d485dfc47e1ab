# `remove-standby` erased the site that traded

Found by an independent tester (a model).

**Symptom.** `promote` was killed after the Enter step. `remove-standby` then exited with 0, overwrote the promoted site's `cluster.toml`, and
advised deleting its data. Its nodes no longer started.

**Cause.** The command checked nothing.

**Fix.** It refuses if a server or `DIR/generations` shows a generation of the standby, if an old node is sealed for one, or if `operator-log` holds one
that is not withdrawn. `vote-without-standby` shares the first check, and now also sees the standby's own nodes. A standby that is destroyed in the
middle of its promotion must stay replaceable, so `--standby-is-erased` overrides all evidence except a promoted server that answers.
The command also names the holds of the removed mirrors' archives, as `remove-mirror` does.

**Limit.** In a second copy of the operator's directory, with every server down, nothing shows the promotion. Only that copy's files change.

**Tests.** `standby/remove_standby_erases_promoted_site` and `standby/lost_standby_is_replaced_after_seal`.
