# A logout during a replay from the replicas dropped all answers (partly fixed)

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

On a gateway without an index, a member requested 200,000 answers, sent an order and logged out. The order committed, and the member got no
answer.

## Cause

The gateway closed the session 1 s after the logout, which fails a pending `read_order_history`. New answers cannot precede the replay.

## Fix

The close waits for that read if answers of new orders are queued behind it; after SIGTERM, for at most 3 s.

Open: if an order is still pending 1 s after the logout, the gateway must drop the unsent ones. Only `abort_session` does that, and it
fails the read. A read-only client cannot continue it, because `read_order_history` starts at the last entry of an own session. The member
gets a Debug packet, and the answers at its next login.

## Cost

The replay delays cancel-on-disconnect after such a logout. A reset still closes the session at once.

## Tests

`gateway/logout_during_replay_drops_answers` got 0 of 200,001 answers at `a057335`. `gateway/logout_in_outage_drops_replay` shows the
remainder, and is expected to fail.
