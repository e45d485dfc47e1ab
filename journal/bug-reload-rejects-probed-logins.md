# SIGHUP rejects logins whose probe is pending (open)

Found by an independent tester (a model), in the fix that probes a login which has waited in the gateway's host. All four such logins were rejected at a reload of an unchanged file.

**Cause.** A reload shares `Worker::visit_connections` with the shutdown, which ends every pending probe as unconfirmed.

**Not fixed.** The probe stays, because the stale login that it stops ended a live connection. The fix to try leaves probed and queued sockets alone at a reload, unless their login has changed.

**Test.** `gateway/reload_rejects_probed_logins` is expected to fail.
