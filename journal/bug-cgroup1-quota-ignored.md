# CPU quotas of cgroup v1 were ignored

Found by an independent tester (a model). With half a core for each node and 1,000 orders/s, every replica was throttled in 55 to 98
of about 100 periods, and the median latency was 23 to 36 ms instead of 0.9 to 1.7 ms. A container gets its host's cgroup version.

**Cause.** `read_cpu_quota_cores` read only `cpu.max`, so the nodes polled, and sized their threads by the host's cores.

**Fix.** It also reads `cpu.cfs_quota_us` of the `cpu` controller, from the mount point down to the process's group. A container that
sees its own group at the mount point is covered by the first step. Parsing `mountinfo` would also find unusual mount points; systemd
and runc both provide `/sys/fs/cgroup/cpu`, so I left that out. Requiring version 2 would have been no fix.

**Tests.** `SystemLimitsTest.CpuQuotaOfControlGroupVersion1IsRead` fails without the fix. In a real group of version 1 with half a
core, a replica had 15 threads before, as without a quota, and has 7 now. The tester's load did not reproduce the throttling for me,
probably because other work kept the cores busy, which suspends polling too. So the gain in latency was not measured again.
