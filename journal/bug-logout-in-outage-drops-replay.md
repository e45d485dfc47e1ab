# A logout dropped the answers of a replay that outlasted the session

A remainder of [an earlier bug](bug-logout-during-replay-drops-answers.md). An independent tester (a model) of the gateway found the
case of the stalled index, and a review the heartbeat timeout.

## How it showed

A member with a pending replay logged out, and got none of its answers if:

1. an order was still pending 1 s later, as in an outage;
2. the index had stalled, so that the replay moved to the replicas after the session had closed;
3. it had ended its stream, and so could send no heartbeat, and the answers took longer than the heartbeat timeout.

## Cause

The end of a session failed its client's reads (1, 2). The heartbeat timeout also applied to a member that had finished sending (3).

## Fix

With `ClientOptions::can_read_after_close`, a requested close leaves the client connected for reads. The history starts at the
session's own last entry, so a newer login adds nothing to it. The gateway therefore closes the session 1 s after a logout in every case,
and no replay delays cancel-on-disconnect any more.

After a logout or the end of its stream, a member is live while its TCP takes output, which includes the heartbeats.

## Cost

One option. After a logout, a connection lasts as long as its replay or the outage, and a member that takes no output keeps it for at least
30 s. A shutdown must end, so it still stops a replay from the replicas after 3 s, with a Debug packet.

## Tests

`gateway/logout_in_outage_drops_replay`, `gateway/logout_with_stalled_index_drops_answers` and `gateway/logout_cuts_long_replay`. Each
got 0 answers at `4a8d190`. `gateway/shutdown_cuts_long_replay` shows the limit of a shutdown, and is expected to fail.
