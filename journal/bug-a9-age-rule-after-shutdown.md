# A9: after a shutdown, an age rule removed most history without `--force`

**Found by** an independent tester (a model) of the admin commands.

**How it showed.** Two days after a shutdown, `set-retention --max-age 86400` printed "removes no slot now". The next checkpoint removed 89% of the orders.

**Cause.** The estimate aged the history as retention does, by the earlier of the node's clock and the newest checkpoint's time. That checkpoint
still had the time of the shutdown.

**Fix.** The estimate uses the node's clock alone, which bounds what the rule removes once the log's time has caught up. Removal still needs both clocks.

**Cost.** A node whose clock is ahead makes the command ask for `--force` without need.

**Test.** `admin/age_rule_skips_force_guard`.
