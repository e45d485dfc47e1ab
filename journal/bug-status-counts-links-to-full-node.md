# `status` counted links to a full node

Found by an independent tester (a model) of the operator's tools.

**Symptom.** One disk was full, and two followers each lacked another memory link. `status` tolerated two replica failures, which halted trading.

**Cause.** The count of replicas used every link that was up, whether or not the memory node took writes.

**Fix.** Only links to `healthy` and `mirroring` nodes count.

**Cost.** A node that the replicas reach and `status` does not lowers the count.

**Test.** `admin/status_counts_links_to_full_node`, in which `submit` exited with 1 before.
