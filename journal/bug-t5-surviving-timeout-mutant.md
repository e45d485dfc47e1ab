# T5: the mutant `timeout_grows_in_outage` survived

Found by a full run of the mutants. The mutant lets a client's timeout grow although no ingress replies. Its test ends an outage just as
the client reaches a liar. With the mutant, the timeout grew to 32 s, and the client did not get there in time. The test failed, but at an
assertion of its setup, and the runner counts only a violated promise. The delay survey also lets a client leave a silent liar whatever
its timeout is, so that scenario can hardly show one.

A survey allows only 2f early moves, and so none with f = 0.
`CrashOnlyIngressScenario.OutageDoesNotProlongTheStayAtAnIsolatedIngress` ends an outage of 20 s in such a cluster and cuts the client's
ingress off from all other nodes. With the mutant, it reports a violation of P5. Pausing the ingress did not suffice, because
the client closes a silent link. The earlier test stays, and the product is unchanged, so there is no cost.
