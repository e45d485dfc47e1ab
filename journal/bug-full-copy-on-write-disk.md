# Retention freed nothing on a full copy-on-write disk

On Btrfs or ZFS an overwrite needs free space. A full disk could therefore store neither the operator's rule, nor the snapshot, nor the manifest
that drops a segment, and all three precede a removal.

| Option | Verdict |
|---|---|
| Remove expired segments before the manifest is durable | The rule itself still cannot be stored or confirmed, and history would be deleted without durable evidence |
| `FS_NOCOW_FL` on the directory | Btrfs only, and a snapshot undoes it |
| Give up the segment that is allocated ahead | ZFS allocates nothing for it |
| **A file of random data, removed when a write fails with `ENOSPC`** | Chosen |

While the file is missing, the node refuses orders and allocates no segment, or either would take the space. A start creates the file only if that
leaves half a segment free, so a restart keeps the reserve for the operator too.

Checked once on a 600 MiB Btrfs image that five nodes shared, filled by another file. Before, `set-retention` timed out and no order committed again. With the
reserve, the rule applied at once and all nodes were healthy 2 s later. ZFS and bcachefs were not tried. `CopyOnWriteTest` models such a disk.
