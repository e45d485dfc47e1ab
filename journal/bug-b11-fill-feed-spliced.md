# B11, the gateway: a member's fills were spliced after a restore

Found by an independent tester (a model) of the gateway.

## How it showed

A feed login with `client` resumed with a blank session name at number 6, of which 3 to 5 had been abandoned, and was
accepted.

## Cause

Only the feed of all slots took a blank name with a sequence number for generation 0.

## Fix

Every login at the feed port does so.

## Options and remainders

The order port got the same rule [later](bug-order-port-splices-messages.md).

## Cost

After a restore, such a member needs the session name to resume beyond number 1.

## Tests

`gateway/fill_feed_spliced_after_restore`, which fails at `b1a8ac1`.
