# `AWS_CA_BUNDLE` did not replace the system's roots

Found by an independent tester (a model).

**Symptom.** The mirror uploaded to a server whose certificate came from another CA in `/etc/ssl/certs`.

**Cause.** libcurl's built-in `CURLOPT_CAPATH` stays in effect beside `CURLOPT_CAINFO`.

**Fix.** With a bundle, the store clears that path.

**Cost.** A bundle must now hold every root that the server needs.

**Tests.** `archive/ca_bundle_trusts_system_roots`.
