# C17: an idle client missed its close when its ingress restored a checkpoint

An independent tester (a model) of the library found it. The ingress was paused under load while another process took the identifier. The old
client got no `on_closed` in 70 s.

An ingress sent its hint only when it applied the close, and a restore skips that. After a restore it now sends the hint on every link whose
session has ended, which also covers an expiry and a revocation. It costs one pass over the clients per restore.

Tests: `IngressTest.RestoreReportsOnlyTheSessionsThatHaveEnded` and the regression test `library/superseded_client_not_notified`.
