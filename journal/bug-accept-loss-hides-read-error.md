# `accept-loss` exited 0 although the only copy of the history was unreadable

Found by a review (a model), and reproduced on real processes.

**Symptom.** After `accept-loss`, the only survivor's disk returned EIO before its peers had mirrored it. They stayed `mirroring`. A second
`accept-loss` said that a majority was intact, and repeated that all 5,000 slots were kept.

**Cause.** A batch behind an I/O error does not count as lost without `--skip-unreadable-data`, and the search then dropped the error.

**Fix.** The command fails with that error, and names the node and the option. It still seals nothing.

**Cost.** None measured.

**Test.** `restore/accept_loss_hides_read_error` failed before.
