# Thousands of asyncio reads slowed each other down

Found by a review during the fix of C1.

## How it showed

With 4,000 concurrent `AsyncClient` reads, about 30 completed each second. A profile showed 430,000 wake-ups in 10 s.

## Cause

Every poll woke every waiting read to test its condition.

## Fix

Each read waits for its own event.

## Cost

None.

## Tests

`test_poll_does_not_wake_unanswered_reads`, which fails at `b1a8ac1`.
