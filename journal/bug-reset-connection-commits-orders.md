# Orders committed after their connection was reset

Suspected by an independent tester (a model) of the clients and the gateway, from the code.

## How it showed

A member sent 100 orders to a paused gateway and reset the connection. All committed when the gateway continued.

## Cause

Linux returns the data that preceded a reset before it returns the error, and the gateway submitted it at once.

## Fix

After each read, the gateway asks the kernel whether the socket has an error.

## Cost

One `poll` call for each read from a member. It was not measured.

## Tests

`gateway/reset_connection_commits_orders`, which fails at `1f4fde6`.
