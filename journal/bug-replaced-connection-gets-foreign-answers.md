# A replaced connection got the answers of its successor

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

After a pause of its gateway, an old `combined` connection received 27 answers under the numbers of its own orders,
which never committed.

## Cause

Its stream comes from the index, which ran ahead of the news that the session had ended. The newer connection reuses the
order numbers.

## Fix

An answer for a slot after the login is sent only once this session has an acknowledgment that covers it.

## Cost

An answer and the messages behind it wait for the later of the acknowledgment and the index. Not measured.

## Tests

`gateway/replaced_connection_gets_foreign_answers`, which fails at `b1a8ac1`.
