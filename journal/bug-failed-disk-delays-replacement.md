# One failed disk delayed `replace-replica` by 20 s

**Found by** a review. In the reproduction the command took 20.5 s.

**Cause.** A command waited for every node that had answered the status request. A memory node confirms only what is on its disk.
A silent replica could delay a revocation in the same way.

**Fix.** Once the required nodes have confirmed, the others have 1 s more.

**Cost.** A slower memory node is named in the warning, although it still gets the change.

**Test.** `admin/failed_disk_delays_replacement`.
