# An interrupt at the end of Python's `submit` hid the order's number

Found by a review of the fix of [the interrupt note](bug-python-interrupt-note-undercounts.md).

## How it showed

A test that raises at each point where CPython can run a signal handler got a `KeyboardInterrupt` without a note, while
the order was pending. An application that trusts the note submits that order again.

## Cause

`submit` and `commit_all` computed their result with calls after the `try` block that adds the note. `AsyncClient` added
the note only to a `FencelineError`.

## Fix

No call follows that block, and CPython runs no handler when one Python function returns to another. An interrupted
asyncio call submits none of its remaining payloads; the first attempt left them in the backlog, which the test found.

A handler can still raise in the caller's own code before that has stored the number, as after `submit(*arguments)`. No
return value can prevent this, so `last_order_number` keeps the number. The native call sets it.

## Cost

None.

## Tests

`test_interrupted_submit_names_its_order`, which fails for both clients at `1f4fde6`.
