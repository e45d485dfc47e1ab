# One plain order of the engine's client stopped every copy for good

**Found by** an independent tester (a model).

**How it showed.** `init` writes a gateway account for every client. One order through the account of the engine's client made each copy exit, at every start.

**Cause.** A copy compared every order of that client with its next message, although a plain order cannot be one.

**Fix.** Only addressed messages are compared. A plain order is logged and applied like any other. Skipping it would have split the copies, because one without `client_id` cannot recognize it.
The gateway still accepts such an account, whose login takes the engine's session until the next takeover.

**Cost.** None.

**Tests.** `engine/gateway_account_of_engine_stops_every_copy`, `EngineStateTest.OnlyTheNextMessageOfTheEnginesClientCountsAsPublished`.
