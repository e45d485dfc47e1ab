# Removed and revoked mirrors kept their access

A review (a model) found that `remove-mirror` left the key accepted (K3). An independent tester (a model) then found that, after a promotion,
`revoke-mirror` locked out a key that `add-mirror` had silently created and not the one in use, and that `add-mirror` signed a revoked key again.

**Cause.** A mirror's key file can be in the operator's directory or in that of any site, and each command looked in another one.

**Fix.** `cli/mirror_keys.cpp` reads all of them. `add-mirror` keeps the listed key, unless the mirror moves and no file holds that key, which it then locks out. `revoke-mirror` locks out
and deletes every key of the identifier. `remove-mirror` does the same if the cluster commits, and otherwise names `revoke-mirror`, because it must work
on a stopped cluster. Each lock-out makes all mirrors reconnect once.

A tester (a model) broke the first version, which sent the revocation in an outage too. It committed later, after `add-mirror` had used the key again
(`standby/late_revocation_locks_out_readded_mirror`). The command now sends nothing unless `status` shows commits, and otherwise fails if the lock-out does.

**Tests.** `revoke_mirror_locks_out_wrong_key` and `revoked_site_mirror_key_is_reused` fail at `3e9b97f8`.
