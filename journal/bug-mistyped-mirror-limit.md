# `add-mirror --max-bytes 500` deleted a mirror's history

Found by an independent tester (a model). The mirror removed 6,250 of 8,000 slots, of which it had the only copy.

**Cause.** The command shared the options of `set-retention`, and not its guard.

**Fix.** Both use `has_implausible_limit`. Lowering or omitting an existing limit needs `--force` too, and the command prints what the mirror keeps.
Scripts that set a limit under 1 GB must add the flag.

**Test.** `history/mistyped_mirror_limit_deletes_history` fails at `3e9b97f8`.
