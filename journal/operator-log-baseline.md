# Knowing whether the operator's log is complete

## The problem

`accept-loss` repeats the revocations in `operator-log`, because a backup can predate them. It trusted whatever log it found.

| Fault | Test, which failed at `308cd93` |
|---|---|
| Without the log, a restore readmitted a revoked key, and said nothing | `restore/restore_without_log_readmits_key` |
| With a log that lacked a later registration by release 0.2.0, it revoked that client again, and did not name it | `MemoryUpgradeTest.SupersededRevocationIsNotRepeatedAfterRetention`, now `SupersededRevocationTest` |
| `record-registry` read only the newest state, so a key that 0.2.0 had replaced could be registered again | `admin/unlogged_old_key_accepted_again` |

## Decision

The log states that it is complete. `init` and `record-registry` sign a *baseline* into it, and every later `admin` command adds its change. Without
a baseline, `accept-loss` changes nothing until it gets `--allow-incomplete-operator-log`. Its report names each client that a repeated change locks out.

| Option | Result |
|---|---|
| Refuse if the directory is missing | The next `admin` command creates the directory again, with one record |
| Compare the log with the numbers in the surviving history | The dangerous changes are those after the backup, which that history cannot show |
| Ask about each doubtful revocation, with two more options | It is needed only for histories of 0.2.0, and `record-registry` removes that doubt while the cluster still runs |

`record-registry` now reads from the oldest retained checkpoint. It replays only the intervals whose two checkpoints differ in their registry number, so
it reads every checkpoint and few batches. It copies each signed change that it finds into the log, and retires every key that is no longer a client's latest.

Where the log revokes a client that is registered, the command ends the disagreement with a new change, and prints which:

- If the retained history covers that number, it never applied the revocation. The client is revoked now.
- Otherwise the client keeps what it has, and the log records that. An upgrade step must not lock out a member that is trading.

## What no program can know

**An expired registration.** In one execution, release 0.2.0 revokes a client with change n and gives it its key back from another directory. In the other, the revocation
belongs to a history that a restore abandoned, and the kept one gave n to another change. After retention, both have the same state and the same log. So
`record-registry` changes nothing that is in effect and names the client, and `accept-loss` without a baseline stops. With its option it revokes, which is the safer error.

**An expired key.** A key that an earlier release registered and replaced before the oldest retained checkpoint, and that no log names, is in no stored
byte. The cluster is identical to one that never saw it.

**An old copy of the log.** A copy that was taken before a revocation equals the log of a site that never made it. After the loss of all
disks nothing else remembers it. The same holds for a change made from a second directory.

## Cost

A directory of 0.3.0 has no baseline, so `record-registry` is an upgrade step. The key set of the replicas and the format of the history do not change.
