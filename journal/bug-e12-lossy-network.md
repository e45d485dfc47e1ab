# E12: orders wait over 5 s under packet loss (open)

Found by the black-box check on separate machines ([failures 9 and 10](multi-machine.md#every-run)).

## How it showed

`fenceline-machine-emulator` drops 1% of each host's packets and delays the others by 5 ms, at an MTU of 1,500 and with BBR.
200 clients offer 30,000 orders/s for 20 s, on 4 cores in all. No node fails.

| Commit | Longest wait of an order, by run | Final term |
|---|---|---|
| `b1a8ac1` | 11.5 s, 3.8 s | 9, 4 |
| `b56960b` | 16.7 s, 10.6 s, 10.5 s | 11, 11, 11 |
| `b1a8ac1`, without loss | 0.3 s | 0 |

Reads took under 2 s and subscribers continued, as in failure 9. The restart of four replicas was not tried.

With 2,000 clients, 2% loss and 10 ms, an order waited 41 s and 824 leases expired. In that run the checker also reported a
`read_order_history` that timed out after 69 ms of its 60 s. That is not analysed.

## Cause

Not established. In the one run whose logs were read, the leader alternated between the fast and the backup path, and followers then
deposed four correct leaders for `censorship`, about one a second. That suggests that the links carry less than the rate which followers require.

## Fix

None attempted.

The fixes of C1 and C12 do not end it: at `5a6e8c7`, on a busy machine, the test's longest wait was 20.1 s and 12.7 s.

## Tests

`overload/loss_delays_orders`, expected to fail.
