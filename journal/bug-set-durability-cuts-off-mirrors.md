# A change of the durability cut off every mirror

Found by an independent tester (a model). After the documented steps, the nodes refused the running mirrors, so a site with a standby never got permission to vote.

**Cause.** A mirror stated the cluster's durability in its handshake, although its store ignores that value.

**Fix.** It states none, like a client.

**Test.** `set_durability_strands_site_with_standby` fails at `3e9b97f8`.
