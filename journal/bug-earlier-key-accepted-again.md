Superseded by [operator-log-baseline.md](operator-log-baseline.md) where this entry leaves a case open.

# A replaced client key was accepted again from another site directory

**Found by** a review of the fix for [B7](bug-b7-rekeying.md), and reproduced on the real programs.

**How it showed.** A client had key 1, and then key 2. From a copy of the site directory that predated both,
`add-client --replace-key` registered key 1 again, and it traded.

**Cause.** The replicated state held only each client's latest key. Earlier ones were known only to the operator's log.

**Fix.** A replacement is now the registry change `RetireClientKey`. It registers the new key, and adds 8 bytes of the old one to a
set in the replicated state. No change can register a key of that set, for any client. Stored histories hold no such change, and an
empty set is not encoded, so they replay to the same stream and the same checkpoints. Keys that earlier versions replaced enter the
set through `record-registry`, from `cluster.toml` and the operator's log.

| Not chosen | Why |
|---|---|
| Let `AddClient` record the old key | A replay from slot 1 would then differ from a stored checkpoint |
| Refuse the command if the operator's log has gaps | A lost log would end all replacements |
| Forget the oldest keys at the limit | The bug would return |

**Cost.** The set holds at most 262,144 keys, so the limit on a checkpoint rose from 12 to 14 MiB. Beyond that a replacement is
refused; revocations and new clients still work. A key that an earlier version replaced, and that no operator's log names, is recorded
nowhere but in the history, which no command searches.

**Tests.** `admin/earlier_key_accepted_again`, `StateMachineTest.RetiredKeyStaysExcludedForEveryClientAfterACheckpoint`,
`StateMachineTest.ReplacementBeyondTheLimitOfRetiredKeysHasNoEffect`, and `UpgradeTest.*` with a new fixture of format 3.

`admin/unlogged_old_key_accepted_again` shows the remainder on data of release 0.2.0, and is expected to fail: without `operator-log`, the first
key was registered again after `record-registry`, and traded. With the log, it was refused.
