# `verify --archive` passed damaged and deleted objects

Found by independent testers (models).

**Symptom.** Exit code 0 with a damaged `generations/0`, with a damaged object whose batches another one also holds, and after the newest objects were deleted.

**Cause.** It read only what its replay needed, and took the archive's end from the listing.

**Fix.** It reads the object of each generation, and every object that overlaps another. For a mirror's archive it compares the end with the hold
on the memory nodes, and warns if it cannot.

The hold is a checkpoint, so the deletion of only the batches after it does not show. That archive equals one whose mirror lags. The nodes still
retain those batches, and the mirror stores them again.

**Cost.** Overlapping objects are read twice. Nodes that drop packets delay the command by 2 s.

**Tests.** `history/verify_skips_earlier_generation_object`, `history/verify_reads_overlapping_objects` and `history/verify_passes_truncated_archive`.
