# A repeated `promote` reinstated the old rule, or dropped the rule

Found by an independent tester (a model). A repetition from a second copy of the operator's directory set the old site's shorter rule
again, which deleted 3,072 slots. A repetition after a kill, with the old site stopped, set no rule and said nothing.

**Cause.** The rule was copied after the entry, as a new `set-retention`, from the metrics of whichever old nodes answered.

**Fix.** It is [placed before the entry](settings-across-generations.md), so a repetition after the entry sends nothing. An unconfirmed rule is not copied.

**Tests.** `standby/late_repetition_restores_old_retention` and `standby/repeated_promotion_drops_retention_rule` fail at `3e9b97f8`.
