# `verify --archive` rejected intact backups and repaired archives

Found by independent testers (models).

**Symptom.** Exit code 1, with the advice to replace intact objects, in four cases.

**Cause.**

| Case | Cause |
|---|---|
| Two generations without a replica | Only the latest generation's first checkpoint was exempt from signatures. |
| After a promotion | A former membership certified only prefixes shared with the backup's generation, and not that generation itself. |
| After `replace-replica` | The former key is neither in the backup nor in `cluster.toml`. |
| After a repair from a later generation's backup | A checkpoint's predecessor was looked up by its exact name. |

**Fix.** `SignatureCheck` exempts the first checkpoint of every ancestor, counts the archive's own generation, and reads former keys from
`operator-log`. The catalog matches a predecessor by batch count and digest.

**Cost.** A damaged `operator-log` now fails `verify --archive` and `restore`, with the file's name.

**Tests.** `history/verify_fails_backup_after_two_generations`, `history/verify_fails_backups_after_promotion`,
`history/verify_fails_backups_after_replica_replacement` and `history/verify_fails_repaired_archive`.
