# D5: concurrent `admin` commands overwrote each other

**Found by** an independent tester (a model) of the admin commands.

**How it showed.** Three parallel `move-replica` commands exited 0, and `cluster.toml` held one move.

**Cause.** Each read the file, waited for the status, and wrote the whole file back.

**Fix.** Every `admin` command, and `init`, holds an exclusive `flock` on the cluster directory from before its first read.

A review of each command for interruptions led to two more changes. `init` writes to a subdirectory and moves `cluster.toml` up last, so it can be repeated, and
no cluster lacks its bundles. A repeated `replace-replica` whose first run had written `cluster.toml` no longer raises the key version twice.

**Cost.** A command waits for its predecessor, and says so.

**Tests.** `admin/concurrent_moves_lose_update`, `admin/interrupted_admin_commands`.
