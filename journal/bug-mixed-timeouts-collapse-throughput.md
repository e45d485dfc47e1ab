# Orders with mixed timeouts kept a backlog from draining

An independent tester (a model) that checked a record of requests found it. After a stall, orders with a short timeout were refused between
others, and the remaining orders waited over 5 s.

Each run of refused numbers took a signed gap entry, whose checks slowed the cluster enough to refuse further orders. A gap entry only keeps the
log's bound on order numbers high enough, so one entry now allows for all refused orders in the client's queue. If the client crashes
before that queue has committed, a resumption from the bound skips more numbers.

Tests: `SubmissionTest.OneSignatureBoundsTheNumbersAcrossAllRefusedOrders` and the regression test `core/mixed_timeouts_collapse_throughput`.
