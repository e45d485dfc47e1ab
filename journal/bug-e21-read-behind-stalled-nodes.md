# E21: a read of a slot that only stalled nodes hold

Found by the simulator. Three disks were restored, the two survivors were paused during `accept-loss`, and a read of a slot
after the backup did not end. The test then avoided such reads (T3).

**Refuted as a hang.** The read waits only while no running node holds the slot, and all five nodes are then faulty: three mirror and
two are paused. `StallScenario` now starts that read during the stall, keeps the nodes paused for 8 s, and requires the right answer
within 5 s of their return. It needed no change to the read path, so there is no cost.

An error instead would be wrong or useless: the slot is neither unassigned nor out of retention. Copying all history before any node
votes would remove the wait, but would stop trading for as long as the mirroring takes.

**If the survivors never return,** the wait did not end, because `accept-loss` refused to act on a voting cluster.
[A11](bug-a11-damaged-survivor.md) fixes that.
