# A queued login with a wrong session name got a valid one rejected

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

In a burst of 200 logins, each followed by an invalid one of its account, 3 valid ones were rejected with `S`.

## Cause

The queued login suspended the valid one, whose opening was in flight. Its next attempt took that session for one of a newer login.

## Fix

Logins are [ordered by their connections](bug-unindexed-delayed-login-supersedes-newer.md), and a second attempt counts as 1 ms later than
the first.

## Cost

None.

## Tests

`gateway/invalid_login_rejects_valid_login` had 8 rejections at `a057335`.
