# A replaced connection got its successor's answers after a replay

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

An `answers` member was still reading a long replay when its backup logged in and sent 3 orders. The member then sent 3 others, which never
committed, and got the slots of the backup's orders as their answers.

## Cause

The replay ended with the index's last chunk, which could reach beyond the last order before this connection.

## Fix

The replay ends exactly there. Later answers come only from the connection's own acknowledgments.

## Cost

A replay walks its packets once more.

## Tests

`gateway/replaced_replay_gets_foreign_answers`, which fails at `1f4fde6`.
