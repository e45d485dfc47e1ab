# Retention of idle batches destroyed a stopped gateway's drop copy

Found by an independent tester, which is a model. The drop copy had read every slot and event. After an idle period longer than the age limit, the gateway deleted its file.

**Cause.** A checkpoint states only whether any session event follows the last slot. The drop copy had read that event, but nothing proved that it was the last.

**Fix.** The checkpoint already holds each client's session number, whether that session is open, and the deferred closes. Every event raises one client's count
of events, so a digest of those counts proves that none was skipped. The index stores `Subscriber::get_session_digest` with its position. A count in the checkpoint would be simpler,
but needs a new log format, and would protect nobody before `finalize-upgrade`. The number of the last entry does not serve: a move raises it, and a lease's expiry does not.
A gap no longer [deletes the file](gateway-index-deletion.md) either.

**Cost.** One pass over the clients and one row for each update of a drop copy. An event of any client, copied or not, still counts as missed. `StreamPosition` does not carry the digest.

**Test.** `gateway/idle_retention_resets_drop_copy`.
