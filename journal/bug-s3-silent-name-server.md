# One silent DNS server of two made an S3 archive unreachable

Found by an independent tester (a model).

**Symptom.** Every request timed out.

**Cause.** The 5 s for a connection included the lookup, and glibc waits 5 s for the first server.

**Fix.** The connection has 15 s, which covers two silent servers.

**Cost.** A server that drops packets is reported after 15 s instead of 5 s, and can delay the shutdown of a mirror as long.

**Tests.** `archive/dead_name_server_stops_archive`.
