# A Logout Request in an outage dropped no order

Found by an independent tester, which is a model. All 6,000 waiting orders committed 6 s after the logout.

**Cause.** The gateway did not look behind an order that the library had refused.

**Fix.** It [reads ahead by its own bound](gateway-read-ahead.md), which has the cost. In two runs, 500 and 100 orders were in flight and committed.

**Tests.** `gateway/orders_commit_after_logout_in_outage`; the control of `gateway/backlog_beyond_read_ahead` closes its socket beyond the bound.
