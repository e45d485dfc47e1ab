# A logout during a replay from the replicas dropped all answers

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

On a gateway without an index, a member requested 200,000 answers, sent an order and logged out. The order committed, and the member got no
answer.

## Cause

The gateway closed the session 1 s after the logout, which fails a pending `read_order_history`. New answers cannot precede the replay.

## Fix

The close waits for that read if answers of new orders are queued behind it; after SIGTERM, for at most 3 s.

An order that was still pending 1 s after the logout made the gateway close the session anyway. A [later fix](bug-logout-in-outage-drops-replay.md)
replaced this wait.

## Cost

The replay delays cancel-on-disconnect after such a logout. A reset still closes the session at once.

## Tests

`gateway/logout_during_replay_drops_answers` got 0 of 200,001 answers at `a057335`.
