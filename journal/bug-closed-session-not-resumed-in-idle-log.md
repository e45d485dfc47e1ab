# A closed session failed to resume in an idle log

Found by an independent tester (a model) who checked a record of clients' requests against the promises.

## How it showed

Retention had removed the log's last order. A resuming process paused after its opening, and three replicas restarted in turn. It then
got "cannot resume: the retention rule has removed the entry", although the opening was 4 s old and the rule kept 20 s.

## Cause

A replica replayed an uncached entry from the last checkpoint below the entry's last slot. For an opening, a move or a close, that is the
slot of the preceding order, however old it is.

## Fix

If that replay meets removed history, a `CheckpointSearch` looks among the checkpoints that have the entry's slot. It steps back from the
newest by batch count, and compares each state's entry count with the entry's number. No message or stored format changes.

## Options and remainders

An entry count in the memory nodes' index would save the search, but changes a stored format. While the preceding order is retained, the
replay still covers the whole idle period.

One measurement, with checkpoints every 32 KiB: after 420 idle seconds and a restart of three replicas between the opening and its read, the
client waited 0.38 s, and 0.006 s if an order preceded the opening. If the wait grows linearly, it reaches 5 s after about 90 idle minutes.
That was not run, and is too long for a test.

## Cost

Before a replica reports the last removed order's entry as removed, it reads O(log² n) of the n checkpoints that follow it without an order.

## Tests

`library/closed_session_not_resumed_in_idle_log` failed at `a057335`, and passes now. `IdleLogTest.RestartedReplicaFindsEveryRetainedEntry`
failed with the search disabled.
