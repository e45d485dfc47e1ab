# At a promoted site, `accept-loss` signed history as lost that an archive held

Found by an independent tester (a model). It was a regression of [the single planner](one-planner.md); release 0.4.0 refused here.

**Symptom.** A promoted site had a mirror with `--max-bytes` and a complete archive, and its nodes lost their disks. `accept-loss` exited with 0 and gave up slots 1 to 20,804 of 24,010.

**Cause.** Without a node that had history, the required history started where the site's mirrors did. A mirror with a limit or an upstream starts later than its nodes, so the older range was neither copied nor checked for unread sources.

**Fix.** Only a mirror without a limit and without an upstream shows where the nodes started (`SourceInventory::find_cluster_start_batch`). Otherwise the history is required from batch 0. The unplanned `promote` shares the code.

**Cost.** If all of a site's mirrors have a limit or an upstream, the command must read or give up every archive, and copies history back that retention had removed. `accept-loss` refuses above 512 MiB, and names `restore`.

**Test.** `standby/limited_site_mirror_hides_history`.
