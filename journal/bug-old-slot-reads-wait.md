# Reads of old slots wait for sweeps of the history (open)

Found by an independent tester (a model), with no fault and no other load.

## How it showed

After 4,500,000 orders of 100 bytes, ten clients read random slots for 10 s. The longest waits:

| Reads a second | Before [the faster apply path](apply-path.md) | After |
|---|---|---|
| 7 | 0.24 s | |
| 20 | 7.2, 4.4 and 7.2 s | 5.1 s |
| 40 | 6.9 s | 5.8 s |

## Cause

A miss replays the log from the preceding checkpoint on every replica, at most half of the time. Above about ten misses a second, each sweep covers the whole
history, and a read waits for up to two sweeps. So the wait grows with the retained history, and a faster replay only moves the limit.

## Fix

[An index of batches](batch-index.md) fixed the reads of other clients' slots. **A client's own slots remain open.** Considered before that:

| Option | Objection |
|---|---|
| No pause while the log is idle | It halves the wait, only without load |
| A read joins the current sweep if that has not passed it | One client that reads in ascending order would [hold recent reads](bug-recent-read-waits-for-old-reads.md) again |
| Hash only the reader's entries | Every other client's digest decides which of its entries took slots |

The fix is to read one batch. That needs a stored index of each batch's first slot and skipped entries, and the previous digest of the reader's entry.

## Tests

`core/old_slot_reads_wait` requires the random reads to pass, and is expected to fail for own slots.
