# When a gateway may delete its index

## The problem

Once retention has removed `messages.first_slot`, the indexes hold the only message counts. Release 0.4.0 deleted the file in three places: at any
`kOutOfRetention`, at any `kCorrupt`, and after a truncation that failed. Four scripts reached those places without any loss in the log: a mirror that was
down for 5 s, an idle weekend, a stale write-ahead log and one flipped bit. Earlier fixes had each added one exception, such as "unless the absent mirror has an archive".

## The rule

A file with counts is deleted only once another file holds them. No error of a source or of the disk deletes it.

| Option | Verdict |
|---|---|
| Report `kUnavailable` while any mirror is absent | Not enough. With `--source memory-nodes`, an archive can hold the slots. One dead mirror would also stop the index of `answers` for good |
| Keep the file, and stay failed until the log continues it | Simplest, but `answers` logins need an index for the count of an account whose last order is gone |
| Rename the file at a gap, and rename it back | SQLite's file and its write-ahead log cannot be renamed atomically, and a full disk prevents the checkpoint |
| Leave the file in place, index the later slots in a second file, and probe the log | Chosen. Every start tries the kept file first, so the only state is which files exist |

The file is still restarted in place if it can hold no count: if the gap ends at or before `messages.first_slot`, or if it is empty and the gateway has no messages.
A file that cannot be opened or truncated is renamed, since nothing can continue it without the operator. A second such file is the first one's incomplete rebuild, and is deleted.

## Cost

A gateway with a gap keeps up to twice `--max-index-gigabytes`, and connects one more subscriber every 5 s. A rebuild keeps the old file until it is ready, or until the disk is full.
On a gateway without `[messages]`, the kept file stays until the operator deletes it.
