# `replace-memory-node` locked out the only whole history

Found by reading, and reproduced at `308cd93`.

**Symptom.** Three disks had been replaced in turn and were still mirroring, and a fourth node had failed. `replace-memory-node --host` on the fifth exited 0. That locks out the old process, from
which the others were mirroring, and the manual tells the operator to delete its directory.

**Cause.** The guard asked only whether the new node could rejoin, for which a mirroring peer counts.

**Fix.** One of the voting peers must also be healthy. Requiring three healthy peers was rejected: it would delay the replacement of a leaked key for hours of mirroring, and
one whole copy suffices for no loss.

**Test.** `admin/replacement_locks_out_last_copy`.
