Superseded by [unproven-slots.md](unproven-slots.md) where this entry leaves a case open.

# B12: a refused order was delivered after a restore

Found by an independent tester (a model) of backup and restore. Fixed in part.

**Symptom.** An order reached two nodes before an outage, and a backup from the outage stored it. The other three nodes resumed
without it, and the client was told `kRefused`. A restore of that backup delivered it.

**Cause.** `backup` stored the longest tail that any majority would recover.

**Fix.** It stores the shortest tail of any majority whose nodes run or have their high-water marks. Each such tail includes every order
that was acknowledged before the backup started. A directory without a mark can be an old copy, and so shortens nothing.

**Cost.** A backup can lack an order that was in flight at its start, which it never promised to hold.

**Test.** `restore/refused_order_delivered`.

## The remainder has no fix

Let an order reach nodes 0 and 1, which then stop. Two runs continue:

1. The order also reaches nodes 2 to 4, commits and is acknowledged.
2. It does not. Nodes 2 to 4 resume without it, and it is refused.

Then the disks of nodes 2 to 4 are lost, with the replicas' RAM. The surviving bytes are equal in both runs. Keeping the order delivers a refused order in
run 2, and dropping it loses a stored, acknowledged order in run 1. The same holds for a backup that read only nodes 0 to 2,
or one that 0.2.0 took.

`accept-loss` keeps the order, does not call its slot shared, and now prints the range of such slots.
`restore/refused_order_on_survivors` shows run 2, as an expected failure, and requires that notice.

Simulator seed 656208 is this case. At `b1a8ac1` all five nodes are restored from the image of one disk, whose checkpoint is at slot 517 and whose
log ends at slot 672, although the cluster had reached slot 1,427 when the image was taken. The orders from slot 537 on in that stale log had been refused.
The simulator's checker stays strict, so another seed can show the same.
