# Full disks hid the end of a session

Found by an independent tester (a model) of the clock fixes. It was a regression of
[the fix of backdated openings](bug-lying-leader-backdates-after-outage.md).

## How it showed

A paused process was superseded, and then the disks filled. It resumed, was not told of the close, and timed out after 12 s with advice to free space.

## Cause

With f > 0, a replica held every status of a session while the log's time was stale. Full disks keep it stale, so the client could not confirm a
`SessionEndHint`.

## Fix

An open session never signs another opening, so it marks the nonce of its `StatusQuery`, and replicas do not hold that query. The held queries have
their own queue and limit. Releasing all statuses while the disks are full was rejected: liars could then date an opening at the start of that outage.

## Cost

A marked nonce has 96 random bits instead of 128. No format changes. A session that is not yet open still gets no status while the disks are full.

## Test

`storage/full_disks_hide_session_end`.
