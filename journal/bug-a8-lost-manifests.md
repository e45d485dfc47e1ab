# A8: a node without manifests kept only the newest interval

Found by an independent tester (a model) of storage. Such a node was `healthy`. After three of them and two
empty disks, all retained history was gone.

**Cause.** The first new interval was charged with every byte that the node had ever written, so the size rule
removed the gap before it. Other nodes copied history back only from three holders.

**Fix.** No interval is charged for bytes that a recovery skipped, and a repair adds no charge. A node extends
its history from any one peer, unless its own size limit has removed that part. If the peer disappears, it
returns to its former origin. The segments of a lost index are removed when they fill the disk of a node with
a rule.

**Cost.** After a limit is raised, nodes mirror what any peer still holds, and are not healthy meanwhile.

**Tests.** `storage/lost_manifests_shrink_history` and `RetentionTest`.
