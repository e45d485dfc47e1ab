# The only process of a client is refused after a restart of all replicas (open)

Found by an independent tester (a model) of the clients.

**Symptom.** An unnumbered `submit` starts 0.5 s after its predecessor has exited, on a host whose clock is 2 s behind, while all replicas restart. It exits with 1:
"another process opened session 1 of client 1, and the clocks, which can be wrong, date its start after this one's". It has sent no order.

**Cause.** The restart has erased the monotonic age of the session, and the hosts' clocks date the other process later.

**Why it stays.** P is the refused process and Q the other one. Times are P's age.

- In execution A, Q ran from -0.6 s to -0.5 s. All clocks are right, except that P's host is 2 s behind. The replicas restart at 3 s.
- In execution B, P is cut off, and Q runs from 1.4 s to 1.5 s and delivers P's input. Both hosts are right. The replicas restart at 3 s with clocks that are 2 s ahead.

In both, Q's nonce states a time 1.4 s after P's start by P's host, with no offset, and the replicas are 2 s ahead of P's host. The log has the same entries with the same timestamps,
so the opening's timestamp, which the tester proposed, does not separate them. Opening is right in A, and delivers the input twice in B. A refusal costs a rerun, so it stays the default.
With `--first-order-number`, P opens in both and repeats nothing.

**Test.** `library/only_process_refused_as_superseded`, which is expected to fail.

**Review.** Checked by a model that did not write it: it holds for the client and the replicas, but not for the memory nodes, which keep running and stored Q's opening 2 s earlier in A than in B. A fix is left to try: a restarted replica takes a lower bound of a session's age from their monotonic clocks. The limit stands only if they restart too.
