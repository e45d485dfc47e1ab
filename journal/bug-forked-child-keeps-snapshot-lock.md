# A forked child kept an engine's snapshot lock

**Found by** an independent tester (a model).

**How it showed.** While a `multiprocessing` worker lived, a new engine failed with "another engine uses snapshot_path", although none ran.

**Cause.** `flock` belongs to the open file description, which a child shares.

**Fix.** The lock is an `fcntl` record lock, which belongs to the process. A set of paths excludes a second engine of the same process. Unlocking at the close would not have covered a parent that crashes.

**Cost.** The lock does not exclude an engine of 0.4.0 on the same path. An application that itself opens and closes `PATH.lock` releases it.

**Test.** `engine/forked_child_keeps_snapshot_lock`.
