# Who sends a Python client's orders at the end of the program

Three bugs had one cause: "the main thread is not alive" stood for the end of the program. It is true too early for a worker thread, and an `atexit` handler
runs after the only wait.

| Option | Result |
|---|---|
| A daemon thread, and a wait in the package's own `atexit` handler | Rejected by argument. A child of `multiprocessing` runs no such handler, and a handler that was registered before the import runs after it |
| Register another handler from within a handler | Rejected by argument: CPython 3.11 does not run it |
| A non-daemon thread until no thread of the application is left; from then on the caller polls | Chosen. It needs no private hook, and covers exit handlers, finalizers and daemon threads alike |

A wait that succeeds does not use up the 10 s, so a handler can submit any number of orders to a healthy cluster. One that fails ends all further waits of that client.

`Thread.is_alive` is called on the application's thread only when a background thread is about to start, and not for each order.

**A wrong guess.** Every client now has a finalizer that logs undelivered orders. The first version left it registered after `close`. Two existing tests of
interrupts then failed: the garbage collector ran it inside another call, where it swallowed a `KeyboardInterrupt`. `close` now ends it.

**A second wrong guess.** A round trip for each `submit` seemed cheap, but [the waits add up](bug-python-exit-handler-submits-one-order-per-round-trip.md). The first option now
covers the handlers that run before the package's own, and the caller polls only in the cases for which that option was rejected.
