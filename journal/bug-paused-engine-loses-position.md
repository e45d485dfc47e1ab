# A paused engine's own messages remove its position (open)

Found by an independent tester (a model), in the fix that pauses an engine at a full outbox. With 96 MB of messages and 16 MiB retained, the copy exited with
`OUT_OF_RETENTION`, and so did each restart. Release 0.4.0 failed before it published, and recovered with a higher limit.

**Cause.** The application stays at slot N while the outbox is published. Those messages push retention past N.

**Not fixed.** The pause stays, because the crash loop that it replaced needed only a full outbox, and this needs a backlog above the retained history too.
The fix to try keeps the previewed events that are not the engine's own messages in memory, and applies them from there.

**Test.** `engine/paused_engine_loses_its_position_to_retention` is expected to fail.
