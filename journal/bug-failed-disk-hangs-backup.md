# One failed disk hung `backup`, `inspect` and `verify`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With one running node in `disk_failed` and a checkpoint every 7 s, the three commands still ran after 50 s.

**Cause.** The node never answered the sync request, but reported each checkpoint, and every frame restarted the link's timeout.

**Fix.** `NodeReader` gives each reply 10 s, which only messages with data extend. A node that timed out is not asked again on that link.
`accept-loss` and `record-registry` use the same reader.

**Cost.** Each snapshot waits 10 to 20 s for such a node.

**Test.** `restore/failed_disk_hangs_backup`.
