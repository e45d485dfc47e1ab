# A planned promotion that gave up a range said that no order was lost

Found in the review of this round's fixes, by a model.

**Symptom.** `promote --skip-unreadable-data` printed "No acknowledged order is lost", and then the slots that the history lacks. The guide's script greps for that sentence.

**Cause.** `is_lossless` means that the end of the history is kept, so that consumers keep their positions. The report took it to cover the older history too.

**Fix.** If the generation lacks a slot that had not expired and that its predecessor had not lost, the report says that the ranges are given up, and that no order after them is lost.
It derives this from the signed generations, so a repeated command prints the same, and no format changes.

**Test.** `standby/planned_promotion_names_skipped_range`.
