# With three empty disks, `status` named no cause and no command

**Found by** a review (a model), as W5, and reproduced by an independent tester (a model).

**How it showed.** The three nodes were `waiting`, like nodes that only wait for their peers, and `required_command` was null.

**Cause.** No metric told a lost disk from an intact one.

**Fix.** A memory node exports `store_lost` while it waits with an empty, old, damaged or unsynced disk, except in a cluster's first start. `status` marks the node, and names `accept-loss`
once such nodes leave no majority. A node that does not answer never counts as lost, since that advice could then destroy orders. The text first tells the operator to look for an unmounted volume.

**Cost.** None. Nodes of 0.4.0 lack the metric, so `status` stays silent about them.

**Tests.** `history/status_hides_empty_disks`, `HealthTest.AcceptLossIsNamedOnlyOnceNoMajorityOfDisksCanReturn`.
