# A client that missed its revocation never closed

An independent tester (a model) of the clients found it. A member's ingress hung while its key was replaced. The member stayed logged in to the
gateway, and its next order got no answer.

The client learns of a revocation only on a link that is at most 2 s older, and otherwise redialed for ever. A client with a session and without
a link now closes with `kUnauthorized` once [f + 1 replicas refuse its key](bug-b16-valid-key-reported-as-revoked.md). Its sent orders stay
unknown, as before. A liar that keeps a link to it open still delays the close.

Tests: `SessionFailureTest.ClientThatMissedItsRevocationClosesOnceAQuorumRefusesItsKey` and the regression test
`gateway/missed_revocation_hangs_member`.
