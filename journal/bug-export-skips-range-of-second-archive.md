# `export` crossed one archive's gap although another archive held the orders

Found by an independent tester, which is a model.

**Symptom.** Of two archives, the first had a gap and the second was complete. `export` printed 4,737 of 9,510 orders, with exit code 0 and "The history lacks slots 1501 to 6273".

**Cause.** For a batch that the nodes lacked, `export` walked the first archive to its end, across its accepted gaps. It asked neither the other archives nor the nodes for those batches.

**Fix.** The walk of an archive ends at a gap. `export` crosses it only after the nodes and every archive have shown that they lack that batch, and only up to the first
checkpoint at which one of them continues.

**Cost.** At an archive's gap, `export` now also fails while another configured archive is unreadable, or has a gap there that nobody accepted.

**Test.** `history/export_skips_range_of_second_archive`. Its set-up waits for the first archive with `verify --from`, because
[`verify` now fails](bug-verify-accepts-gap-of-expired-range.md) at that gap.
