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
the download since that checkpoint inside the login's 5 s. This check takes no permit, so long replays delay no login. A burst of
such logins still takes a subscriber each for a moment.

A replay of `answers` can still end with an error after Login Accepted. It may read the replicas' history for minutes, and orders must not wait for it.

## Tests

`gateway/removed_feed_start_is_accepted` covers the rejection. In `gateway/slow_feed_readers_fill_memory`, 40 logins that read nothing add 361 MiB.
With 0.3.0 they also opened 410 sockets to the memory nodes, against the limit of 60 in the test.
