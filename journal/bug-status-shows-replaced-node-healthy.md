# `status` showed locked-out memory nodes as healthy

Found by a review.

**Symptom.** In a directory with a `cluster.toml` from before two replacements, all five memory nodes were `healthy`.

**Cause.** The old processes still answer to their old keys, and only replicas had the state `replaced`.

**Fix.** A memory node exports `key_replaced`, and the key version that it knows of each memory node. `status` uses the latter for a node that missed its replacement.

**Test.** `admin/status_shows_replaced_node_healthy`, which saw five healthy nodes before.
