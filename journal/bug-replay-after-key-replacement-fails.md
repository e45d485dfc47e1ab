# A replay after a key replacement closed the member as revoked

Found by an independent tester, which is a model. While the index was not ready, a short replay ended with "the key of this login is revoked".

**Cause.** The replicas' history needs the replaced key, and fails with `kUnauthorized`. The replay returned to the index only for `kOutOfRetention`.

**Fix.** It returns for both, and so waits for the index. Without an index that can help, the Debug packet names the replacement.

**Test.** `gateway/replay_after_key_replacement_fails`.
