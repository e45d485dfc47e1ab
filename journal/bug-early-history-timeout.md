# A `read_order_history` seemed to time out after 69 ms

The black-box checker reported it in a run with 2,000 clients and 2% loss, in which 824 leases expired.

## Cause

Found by reading; the run's record no longer exists. A client that closes fails its pending reads with the cause of the close, and that of an
expired lease is `kTimeout`. The recorder took every `kTimeout` for the read's own. All other sources of that code compare the time with a
deadline that lies a whole timeout after the call.

## Fix

In the recorder only. A read that fails in a closed client is recorded as failed, and the checker then requires the same error in `on_closed`,
as for every other cause of a close.

## Test

`library/expired_lease_fails_pending_reads` shows the library's behaviour, which is unchanged, so it passes before and after.
The lossy run was not repeated.
