# `commit_all` and `close_session` returned before their callbacks

Found by an independent tester (a model) who tried to break the fixes of the clients and the gateway.

## How it showed

If `on_outcome` made a read, it had seen as few as 4 of 60 outcomes when the `with` block ended.

## Cause

Since the first [fix of B4](bug-b4-python-submit-in-callback.md), outcomes that arrive during a callback wait for the
next dispatch, and only `flush` waited for that.

## Fix

Both methods dispatch them before they return.

## Cost

None.

## Tests

`library/python_close_session_drops_outcomes`.
