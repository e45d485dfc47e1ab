# A node that started before its volume was mounted created an empty store

Found by an independent tester (a model). After a power cut, the units started the nodes before the data volume was mounted. Each created an empty store beneath the mount point, kept
that directory open after the mount, and waited for ever for peers with data.

**Cause.** An unmounted volume and a replaced disk both show an empty directory, and the documented remedy for a lost disk is to start with one.

| Option | Outcome |
|---|---|
| `RequiresMountsFor=` alone | Added, but it covers only mounts that systemd knows, and only the packaged paths |
| Create an empty store only with a flag | Breaks the documented replacement of a disk |
| Create it only once a majority of the peers votes | `accept-loss` needs empty nodes before that, and a single late node would still mirror the history onto the root file system |
| Exit when the directory's identity changes under the process | Recovers, but leaves the hidden store, and may have voted with it |
| Record the mount point in the cluster directory | Chosen. A replaced disk is mounted and empty; a late one is not mounted |

If the cluster directory is on the volume too, the node already fails for lack of `cluster.toml`. A node that has never run has no record.

The units also order themselves after `time-sync.target`, and the package depends on procps for the gateway's `ExecReload`. Neither was run under systemd.

**Test.** `storage/late_volume_gets_empty_store` fails on release 0.3.0, where five stores appear beneath the mount point.
