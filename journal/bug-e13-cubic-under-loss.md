# E13: packet loss stalls orders where BBR is not permitted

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

That of E12. CUBIC carries this load; the leader changes did not. On 4 idle cores, the longest waits of three runs were 1.2, 1.7 and 1.6 s,
without a leader change. CUBIC's capacity under loss is still far below BBR's.

Refusing to start without BBR was not chosen, since it would stop existing clusters on networks without loss.

## Cost

[That of E12](bug-e12-lossy-network.md#cost).

## Tests

`overload/cubic_stalls_under_loss`.
