# A mirror's restart made a gateway discard its index

Found by an independent tester, which is a model. With two mirrors of different retention, a gateway started while the longer one was down, and rejected logins with messages from then on.

**Cause.** The subscriber reports `kOutOfRetention` 5 s after the last refusal. The index recreated its file at the later slot, and never tested the earlier one again.

**Fix.** The index keeps the file and probes the log; see [the decision](gateway-index-deletion.md), which has the cost. That also covers drop copies and a new gateway.

**Test.** `gateway/absent_mirror_resets_index`.
