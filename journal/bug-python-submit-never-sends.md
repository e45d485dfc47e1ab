# Python's blocking `submit` accepted orders and never sent them

Found by an independent tester (a model). A program connected and submitted four orders 0.8 s apart. In 16 of 20 runs none reached the log.

## Cause

`submit` polled once. An order leaves in that poll only if the session is open, its proof of the log's time is under 5 s old, and the ingress asks for no interval.
Otherwise it needs further round trips, and the next poll came only with the next call, by when the client had blamed its ingress for the delay. A lost datagram
was not resent either. The manual said "keep calling `poll`", which is a trap and no contract.

The same mistake ended a `with` block and an `async with` block: both dropped the connections with accepted orders unsent.

## Options

| Option | Result |
|---|---|
| `submit` blocks until its order has left | It would block through an outage, and for each submission interval of a busy ingress, up to 100 ms an order. A lost datagram stays lost |
| A thread that always polls | It would renew the lease of an application that hangs, which is what a lease is meant to expose |
| A thread that polls while orders are pending (chosen) | It runs no callback, so `on_outcome` keeps its thread |

The thread is no daemon, so the interpreter, and a `multiprocessing` worker, which skips `atexit`, wait for the orders' first outcomes. The client's `timeout` bounds that wait.
`close()` still drops everything at once.

The application's thread holds a lock while it waits, not only while it polls. Otherwise the background thread could consume the event between the test of a condition and
the sleep. A forked child can inherit that lock acquired, so each path checks the process first.

## Cost

A loop of 200,000 `submit` calls and a `flush` ran at 35,062, 29,923 and 32,981 orders/s, against 39,338, 38,593 and 38,764 in alternating runs before the fix. That is 11 to 22% less, for the lock,
the check of the process and the second thread; their shares were not measured. `commit` starts no thread, and its median did not rise: 2.3 to 2.9 ms against 3.1 to 3.7 ms.

## Tests

`test_accepted_orders.py`. All of its tests but the one for the bounded exit fail on release 0.3.0; that of the `with` block does so already because it passes a `memoryview`. Two regression tests used "does not poll" to keep a client away from the
cluster, and now hold the lock for that.

**A regression of the fix.** The wait at the program's end lasted for the client's timeout, so a client with an infinite one kept the process alive for
as long as the cluster was down. All tests passed, and then pytest never exited: one of them leaves such a client open. The wait now ends after 10 s at most.

**A silent refusal.** An independent tester (a model) repeated numbered orders with one changed payload, through `submit` and without `on_outcome`. The
client refused that order and all later ones, and the program exited with 0 and no message, because the end of the block waited only for outcomes. The block now
raises the conflict if nothing received a refusal, and the background thread logs it. Raising for every refused order was rejected: programs written for 0.3.0
that ignore outcomes would start to fail. The end of a program cannot change its exit code, so there the log line is all that a caller gets.
