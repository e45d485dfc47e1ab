# A client that is disconnected during its revocation never learns an order's outcome (open)

Found by an independent tester (a model) of the clients.

**Symptom.** The client's route fails for 3.5 s just after it has sent an order, and `revoke-client` runs in that time. The order is in the log, and stays unknown to the client.

**Cause.** Replicas refuse a new link with a revoked key, and close the existing ones after 2 s.

**Why it stays.** No fix was built. The proposal was to admit a revoked key for status and attestation queries. In execution A, the member's process dials after the revocation, with
an unanswered order. In execution B, a thief dials with the same key and the same knowledge, which is why the operator revoked it. A replica receives the same bytes in both.
Answering gives the thief the log's latest slot and the outcomes of the member's last orders. After `--replace-key`, its links would also compete with the new key's for the client's limit of links.
A time limit on the admission only moves the 2 s. The answer "unknown" is true, and the operator can find the order with `tail`, so refusing stays the default.
`suspend-client` stops a client without this limit, since its key stays valid.

**Test.** `library/revoked_client_order_stays_unknown`, which is expected to fail.

**Review.** Checked by a model that did not write it: the two executions are indistinguishable, so the limit holds as long as a revoked key must learn nothing. A query for only the outcomes of its own last entries is left to try, at the cost of that promise.
