# After a restore, the feed accepted the highest number and unknown session names

Found by an independent tester, which is a model. A login for number 2^64 - 1 got slot 2 under that number. A reviewer, also a model, suspected the second case: a name that no session ever had was accepted with number 0.

**Cause.** The subscriber that tests a position takes `UINT64_MAX` for no position. Number 0 had no test at all, and a restore's generation is a Unix time, so many names stand for a lower one.

**Fix.** The tested position is at most 2^64 - 2. For number 0 with an earlier name, the subscriber tests whether that generation shares slot 1, which costs one short subscription.
An unknown name is still accepted with number 1: that replays the whole current session, and Login Accepted names it.

**Tests.** `gateway/feed_accepts_highest_number_after_restore` and `gateway/feed_accepts_unknown_session_after_restore`.
