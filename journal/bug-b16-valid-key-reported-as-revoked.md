# B16: a valid key was reported as revoked in an outage

Independent testers (models) of the gateway and of the operator's commands found it. A member from `add-client` got Login Rejected `A`
while the memory nodes were down and a replica had restarted. A later tester (a model) found the reverse: with one replica down, a
revoked member got `S`.

A replica that has not read the log knows only the initial keys, and refused all others as revoked. The client reported the latest dial error
of any one replica.

A replica now names that cause only while it is caught up with a deciding term, and otherwise just closes the link or channel.
`get_connection_error` has the code `kUnauthorized` exactly if f + 1 replicas have refused. Either half alone fails: after a power cut all
replicas are behind, and a liar can refuse any key. The cost is that a revoked member gets `S` during an outage.

A first version counted every failure with that code. The simulator showed that replicas whose own keys were replaced then counted too.
[A later fix](bug-lagging-replicas-close-valid-key.md) replaced the test of being caught up with a read barrier.

Tests: `IngressChoiceTest.KeyCountsAsRefusedOnlyByAWitnessQuorum`, and the regression tests `gateway/valid_account_not_authorized_in_outage`,
`admin/added_client_rejected_as_revoked` and `gateway/revoked_login_rejected_as_outage`.
