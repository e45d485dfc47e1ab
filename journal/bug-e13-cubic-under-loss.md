# E13: packet loss stalls orders where BBR is not permitted (open)

Found by the black-box check on separate machines ([CUBIC under packet loss](multi-machine.md#cubic-under-packet-loss)).

## How it showed

On [the network of E12](bug-e12-lossy-network.md), routes lock the algorithm to CUBIC. 200 clients offer 8,000 orders/s for 20 s.

| Commit | Algorithm | Longest wait of an order, by run | Final term |
|---|---|---|---|
| `b1a8ac1` | CUBIC | 9.0 s | 13 |
| `b56960b` | CUBIC | 16.5 s, 4.0 s | 15, 6 |
| `b1a8ac1` | BBR | 0.6 s | 0 |

## Cause

`net/socket.cpp` ignores a refused `TCP_CONGESTION`, and CUBIC shrinks its window at every loss. The stall then looks like that of E12,
at about a quarter of its load.

## Fix

None. Two changes to the socket layer were considered and not built. A warning ends no stall. Refusing to start without BBR would stop
every existing cluster on hosts that lack it, also on networks without loss. The fix of E12 should come first.

The fixes of C1 and C12 do not end it: at `5a6e8c7`, on a busy machine, the test's longest wait was 17.8 s.

## Tests

`overload/cubic_stalls_under_loss`, expected to fail.
