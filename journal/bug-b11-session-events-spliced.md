# B11: a subscriber joined the session events of two histories

Found by an independent tester (a model) of backup and restore.

**Symptom.** A restore lost session events but no slot. A running `tail --events` continued, with a session that never closed
and another that closed twice.

**Cause.** `SubscriberCore::follow_generation` compared only slots.

**Fix.** The subscriber remembers the batch of its last delivered event, and fails with `kHistoryChanged` if that batch is not
shared. One without `on_session_event` continues.

A subscriber that resumes from a saved slot has no such number. Its position lies before the events that follow the slot, which
it always receives again. Failing every resumption at the last shared slot would break the promise that it continues.

**Cost.** None. The simulator's check now also accepts the error from a subscriber that delivered an event when more than the
shared batches were decided.

**Tests.** `restore/session_events_spliced` and `GenerationScenario.SubscriberThatDeliveredAnAbandonedSessionEventFails`.
