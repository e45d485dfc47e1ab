# The order port spliced a member's messages after a restore

Found by a review of the [fix of B11](bug-b11-fill-feed-spliced.md).

## How it showed

A `combined` member had messages 1 to 5, of which a restore abandoned 3 to 5. The engine sent five others. The member resumed at 6 with a
blank session name and was accepted.

## Cause

Only the feed port took a blank name with a sequence number for generation 0.

## Fix

`combined` and `messages` logins do so too. `answers` needs no such rule: only the member's own orders extend that stream, so Login Accepted
states a lower number than it requested.

## Cost

After a restore, such a member needs the session name to resume beyond number 1.

## Tests

`gateway/order_port_splices_messages`, which fails at `1f4fde6`.
