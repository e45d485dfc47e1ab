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

At the order port a blank name still selects the current session, as its documented steps require. Only the name in
Login Accepted tells such a member of the restore.

## Cost

After a restore, such a member needs the session name to resume beyond number 1.

## Tests

`gateway/fill_feed_spliced_after_restore`, which fails at `b1a8ac1`.
