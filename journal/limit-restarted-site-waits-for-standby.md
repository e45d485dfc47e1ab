# H3 stays: a restarted site waits for its standby

Shown by an independent tester (a model), in `standby/restarted_site_waits_for_standby`.

Take two executions. In both, all memory nodes of the active site restart, and no mirror of the standby answers.

1. The mirrors are down, and nothing else has happened.
2. The link between the sites is down. While the site was off, the operator promoted the standby, truthfully stating that the old site was stopped, and the standby trades.

The restarted nodes have the same disks and receive the same messages in both. If they vote in the first, they vote in the second, and two sites acknowledge one slot. With one
of three mirrors answering, the other two can hold the fence, so the argument is the same. Only a third site, or the operator, can tell them apart.

So the site waits. Each node logs what it waits for, and `status` names `vote-without-standby`, also as `required_command`. `docs/concepts/faults.md` promised that a
power cut needs no operator; it now states this case.
