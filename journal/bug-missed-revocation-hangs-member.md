# A client that missed its revocation never closed

An independent tester (a model) of the clients found it. A member's ingress hung while its key was replaced. The member stayed logged in to the
gateway, and its next order got no answer.

The client learns of a revocation only on a link that is at most 2 s older, and otherwise redialed for ever. A client with a session and without
a link now closes with `kUnauthorized` once [f + 1 replicas refuse its key](bug-b16-valid-key-reported-as-revoked.md) for 3 s. Its sent orders stay
unknown, as before. A liar that kept a link to it open still delayed the close.

The first version closed at the first such refusals. In simulator seed 104234, with f = 0, one lagging replica then closed a session whose key had
just been added. The 3 s are no proof: that would need the refusal to state the replica's registry number.
[A later fix](bug-lagging-replicas-close-valid-key.md) replaced them with a read barrier, and ended the liar's delay too.

Tests: `SessionFailureTest.ClientThatMissedItsRevocationClosesOnceAQuorumRefusesItsKey` and the regression test
`gateway/missed_revocation_hangs_member`.
