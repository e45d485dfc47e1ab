# A backlog of messages stopped every copy of an engine, at every start

**Found by** a review (a model), as R7 and H5, and reproduced by an independent tester (a model).

**How it showed.** While the engine's client was suspended, or after all copies had been down, the unpublished messages passed `max_unpublished_bytes`. Each copy exited, and again at each start.

**Cause.** A full outbox was an error. Pausing delivery would deadlock: a publisher opens its session only after it has caught up, and only the stream shows that a message is published.

**Fix.** With a full outbox the core leaves the application at its position and *previews* the stream. It matches publications, so it catches up, can take over, and empties the outbox.
Then it reconnects at the application's position, and passes the messages that it has matched.

| Option | Verdict |
|---|---|
| Drain the outbox by acknowledgments | A standby gets none |
| A second subscriber beside the first | Both need the fallback to mirrors and the handling of restores, and the publisher would have to change between them |
| One subscriber that moves between two positions | Chosen. The publisher always reads the one stream |

The outbox is then ahead of the application, which a snapshot cannot express, so none is saved until the application has passed the preview.
A restore could abandon previewed messages and no applied event, which the subscriber would not report. Any new generation in that state therefore returns to a snapshot.

**Cost.** The previewed part of the log is read twice. Each return to the application ends the session, so there is one opening for each `max_unpublished_bytes`. My first version also waited for the takeover timeout there, and a simulated backlog did not drain in time.
The limit is still checked after each round, so the outbox can exceed it by one round's messages.

**Tests.** `engine/engine_outbox_overflows_at_every_restart`, `engine/engine_fails_while_suspended`, `EngineScenario.UnpublishedMessagesAreLimited`,
`EngineScenario.BacklogAboveTheLimitIsPublishedOnceAcrossCrashes`, `EngineScenario.RestoreRepeatsMessagesThatOnlyAPreviewHasSeen`.
Seeds 7 to 12 of `RandomEngineScenario` now run with a limit of 4 KiB; seeds 7 to 106 passed once.
