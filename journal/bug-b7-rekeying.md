# B7: re-keying re-enabled a revoked key, and `add-client` replaced keys unasked

**Found by** an independent tester (a model) of the admin commands.

**How it showed.** After a revocation, `keygen` printed the existing key, and `add-client --replace-key` registered it again. From a second copy of the site
directory, `add-client` without `--replace-key` locked a trading member out.

**Cause.** The command decided from local key files only.

**Fix.** It asks the replicas for the client's key and believes a witness quorum. The change takes the registry number after that answer, so it applies only to
the state that was checked. It refuses the client's latest key, and every key in `cluster.toml` or the operator's log. A file in `DIR/pending` tells the repetition
of an interrupted command from a mistake. `keygen` says when its key is not new. The log's rules are unchanged, so stored history replays as before.

**Remainder.** Another site directory could still register an earlier key. That was [fixed later](bug-earlier-key-accepted-again.md).

**Not chosen.** Replaying the state from the memory nodes, as `record-registry` does, verifies every signature since the last checkpoint, and a revocation is urgent.

**Cost.** One more round trip. A revoked client needs a new key.

**Tests.** `admin/replace_key_keeps_leaked_key`, `admin/add_client_rekeys_silently`, `admin/interrupted_admin_commands`,
`MemberKeyTest.KeyThatWasEverRegisteredIsRefused`.
