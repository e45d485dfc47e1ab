# Full disks blocked `accept-loss`

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Five full disks with memory durability lost power. `set-retention` reported the removal of 4,161 slots and removed none, and `accept-loss` failed for lack of space.

**Cause.** A waiting node applies no rule, because an old disk can hold one that the operator has since relaxed.

**Fix.** The node applies a rule once, when the operator confirms it on the node's own link. Applying it continuously was rejected: a rule from a peer can be
outdated too, and a removal could overlap the copy of `accept-loss`.

**Cost.** A node that missed the command frees nothing until it rejoins or the command is repeated.

**Test.** `restore/full_disks_block_accept_loss`, in which `accept-loss` and `submit` exited with 1 before.
