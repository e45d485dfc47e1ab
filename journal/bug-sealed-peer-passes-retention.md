# A returning node deleted abandoned orders under a rule from a sealed peer

Found by an independent tester (a model) of the operator's tools.

## How it showed

After `accept-loss --absent-disks-are-erased` and `set-retention`, the two absent nodes returned one after the other. The second reached
only the first, and deleted 5,221 of its 10,000 abandoned orders.

## Cause

The first node was sealed and adopted the new generation's rule. It passed the rule on under its old generation number, which does not
seal the receiver, so the receiver applied it.

## Fix

A node that is not sealed takes a rule from a sealed peer only if that rule keeps at least as much history as its own. Sealed nodes
remove nothing unasked, and still exchange all rules, on which `accept-loss` relies.

## Cost

A node that reaches only sealed peers keeps its more generous rule until it reaches another peer.

## Test

`restore/sealed_peer_passes_retention` failed before.
