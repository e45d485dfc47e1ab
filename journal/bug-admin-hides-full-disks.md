# `admin` did not name full disks

Found by a review (a model), and reproduced on real processes.

**Symptom.** With all disks full, `revoke-client` failed after 20 s and told the operator to check that the replicas run.

**Cause.** A registry change needs a commit. The error listed only the replicas that had not replied.

**Fix.** If an `admin` command times out or lacks a quorum, and its initial status shows no writable memory majority, the error also lists the
full, failed and hung disks.

**Cost.** None. The command still waits 20 s, because space can be freed meanwhile.

**Test.** `admin/admin_hides_full_disks` failed before.
