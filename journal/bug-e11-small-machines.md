# E11: orders wait over 5 s on small machines (open)

Found by the black-box check on separate machines ([failures 7 and 8](multi-machine.md#every-run)).

## How it showed

All ten nodes and the recorder share a few cores. 2,000 clients offer 300,000 orders/s, and three memory nodes are paused for 8 s.
The table gives the longest wait of an order outside the outage, one figure per run.

| Commit | Cores | With the outage | Without it |
|---|---|---|---|
| `b1a8ac1` | 4 | 2.1 s | |
| `b1a8ac1` | 3 | 5.5 s | 13.0 s |
| `b1a8ac1` | 2 | 8.6 s | 19.7 s |
| `b56960b` | 2 | 14.0 s, 13.5 s | |

A tenth of the clients and orders waits 0.3 s on 2 cores. This is far less CPU than the original 28 cores. `run_saturated_check.py`
needs 22 idle cores and was not run, and the feed's wait at a paused gateway was not tried.

## Cause

**Wrong guess:** that the outage is the trigger. Here the lack of CPU suffices. Where the orders wait was not traced.

## Failed attempt

Clients stayed at their ingress while three replicas reported a delay of half of their wait, so that an outage causes few moves. After a pause
of 22 s with 2,000 clients and 30,000 orders/s, the longest wait was 2.1 s, against 1.4 s without the change, in one run each. It was dropped.

The fixes of C1 and C12 do not end it: at `5a6e8c7`, on a busy machine, the test's longest wait was 14.9 s.

## Cost

None, since the attempt was not kept.

## Tests

`overload/outage_on_small_machines`, expected to fail.
