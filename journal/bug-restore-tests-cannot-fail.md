# Restore tests passed when the command crashed or hung

Found by a review (a model). `restore/old_backup_overrides_survivor` and `restore/damaged_survivor_hangs_subscriber` allowed "a refusal", and took any
exit code but 0 for one, including a signal and the timeout. With a wrapper that kills `accept-loss` by SIGSEGV both passed. They now fail with that wrapper, and with one that
sleeps. The command succeeds in both scenarios, so they require that.

The same directory had the mistake in 15 more scripts.

| Mistake | Scripts | Now |
|---|---|---|
| Any failure counted as the expected refusal | `answering_survivor_dropped`, `restore_accepts_partial_backup`, `session_events_spliced`, `slow_backup_keeps_suffix`, `restore_drill_writes_to_production`, `stale_copies_pass_as_majority` | Exit code 1 and the cause |
| The test checked only that no harm was done, which a crash satisfies | the four `*_force_guard` scripts, `drill_operator_log_reaches_production` | `require_refusal` |
| An exit code was printed or ignored | `failed_disk_hangs_backup`, `backup_with_stale_node`, `expired_gap_starts_generation`, `verify_misses_recent_damage` | It is checked |

`partial_backup_hides_history` also passed if the report gave the history up, and no longer does.
