# Feed logins behind the shared buffer

## The problems

Each feed login that needed a slot older than the shared 64 MiB got its own `Subscriber`, and kept it for good. A paused subscriber
holds about 29 MiB and still receives the live stream, so 64 slow readers took 1.9 GiB, in the process that also serves the order port.

Such a login was also accepted before its subscriber had looked for the slot. If retention had removed it, the member got Login Accepted, a Debug packet and a
close. Stock clients discard Debug packets, so they saw an empty stream.

## Options

| Option | Verdict |
|---|---|
| Smaller caches in a paused subscriber | Leaves the growth unbounded, and five links with the live stream for each login |
| Close the logins beyond a limit | A slow reader is promised a pause. It would also log in again at once |
| Drop the subscriber whenever the socket is full | Each new one downloads up to 32 MiB since a checkpoint, for 256 KiB of output |
| Four subscribers, for which logins take turns, with a 4 MiB backlog each | Chosen |

A login keeps its subscriber while nobody waits. Otherwise it gives way when its backlog is full, or 2 s after its first slot. One that has caught up
returns to the shared buffer, which none did before.

A login is answered once a subscriber has applied one batch, which shows that it found a checkpoint before the slot. Waiting for the slot itself would put
the download since that checkpoint inside the login's 5 s. This check has four permits of its own, so long replays delay no login.

A replay of `answers` can still end with an error after Login Accepted. It may read the replicas' history for minutes, and orders must not wait for it.

## A bound for all logins together

The first version left two costs for each login: its backlog of 4 MiB, whose strings had up to twice that capacity, and a subscriber for its check. 64 slow
readers still added 647 MiB, and 100 logins that arrived 20 at a time added 501 MiB.

| Option | Verdict |
|---|---|
| Backlogs grow while a total is free | Readers that have stopped keep all of it, and the others get nothing for a turn |
| Equal shares, applied when a backlog is filled | The earlier logins keep their larger shares, so the total still grows, with the logarithm of the count |
| Equal shares of 64 MiB, and a login discards the end of its backlog when its share shrinks | Chosen. The log can supply those slots again |

With that, exact capacities and permits for the checks, the 100 logins add 178 MiB. The three changes were not measured separately. The cost: with over 16 lagging
logins, a turn yields less for the same download.

## Tests

`gateway/removed_feed_start_is_accepted` covers the rejection. `gateway/slow_feed_readers_fill_memory` has the 100 logins.
With 0.3.0, 40 of them opened 410 sockets to the memory nodes, against the limit of 60 in the test.
