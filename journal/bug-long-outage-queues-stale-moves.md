# The recovery from an outage grew with the outage's length

An independent tester (a model) that checked a record of requests found it, with 2,000 clients and a light load.

In an outage each waiting client moves twice a second, and the ingresses queued every move, each charged as a signature. A move now replaces the
same link's previous one at the end of the queue, and keeps its turn. The fix has no cost.

Tests: `IngressTest.QueuedMoveIsReplacedOnlyByALaterOneOfItsLink` and the regression test `core/long_outage_queues_stale_moves`.
