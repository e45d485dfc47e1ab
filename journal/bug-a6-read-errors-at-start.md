# A6: read errors during a start discarded the store

Found by an independent tester (a model) of storage. Five nodes started while reads failed. `accept-loss` then
kept 0 of 1,000 orders.

**Cause.** Recovery took a failed read for a failed checksum. It wrote a new manifest, with a new salt, over
both intact copies. A failed read of the log or of `partial-page` likewise ended the log for good, and a
failed `stat` made a file count as missing.

**Fix.** A failed read ends the start with an error, before anything is discarded. Manifests that fail their
checksums are copied aside before they are replaced.

Exiting alone would keep a node with one bad sector down for ever, and no local test tells a lasting error
from a transient one. The node therefore asks its peers, and skips the unreadable part of its log only while
three of them are healthy.

**Cost.** A node with a bad sector in its untrimmed log stays down while fewer than three peers are healthy.
It then needs a copy of its readable data.

**Tests.** `storage/eio_at_start_discards_store`, `storage/bad_sector_at_start`, `ReadErrorScenario`, and
`ReadErrorTest`, which fails each read of a start in turn.
