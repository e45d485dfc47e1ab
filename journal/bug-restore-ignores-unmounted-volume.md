# `restore` filled the mount point of an unmounted volume

Found by an independent tester (a model).

**Symptom.** A survivor's volume was not mounted, so the operator restored its empty directory. `accept-loss` kept 100 of 600 slots.

**Cause.** Only the node called `check_data_volume`, which also took the staging directory of an interrupted `restore` for a store.

**Fix.** `restore` calls it first, and a subdirectory no longer counts as a store.

**Cost.** None.

**Tests.** `history/restore_ignores_unmounted_volume`.
