# `submit` blamed the cluster for a slow reader of its output

**Found by** an independent tester (a model) of the clients.

**How it showed.** With a reader that waited longer than `--timeout`, `submit` exited 1 on a healthy cluster, with thousands of lines in doubt.

**Cause.** It blocked in a write to standard output while the timeouts of its orders ran.

**Fix.** It writes only what standard output accepts at once and keeps polling. With 1 MiB of unwritten output it submits no further line.

**Cost.** One `poll` call per 4 KiB of output.

**Test.** `admin/submit_times_out_on_slow_output`.
