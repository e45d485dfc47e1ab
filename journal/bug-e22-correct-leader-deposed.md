# E22: load deposes a correct leader (partly open)

Found by runs on separate machines ([gateway.md](gateway.md#a-deposition-during-logins)) and a review of the documents.

## How it showed

**A saturated link.** In the simulator, clients offer 28 MB/s to a leader with 1 Gbit/s whose followers have 8 Gbit/s. It is deposed within
4 s. With 1 Gbit/s on all replicas it stays.

**A wave of handshakes: not reproduced.** None of these runs changed the leader:

- `reconnect_storm` (1,900 of 3,800 clients) at 30,000 orders/s at `b1a8ac1`, once on 4 cores and once on 2. Orders waited 4.8 s and
  **8.1 s**, against 0.2 s on 4 cores without the reconnections; see [E11](bug-e11-small-machines.md).
- In the simulator with `kSmallMachineCosts`, 1,000 clients reconnect at once, at 10,000 and at 16,700 orders/s.

Logins through a gateway were not tried.

**Links just below the minimum rate.** Slow and lossy networks deposed correct leaders, which is [fixed](bug-e12-lossy-network.md). At 13 MB/s, with the
default minimum of 15 MB/s, 100 saturating clients still caused 3 leader changes in 4 s. A follower's ping awaited only four of its five
copies and so met the minimum, while the leader's rate limit stops at it.

## Cause

After 2 s of overload, a follower requires half of the rate that it can send itself ([saturated-leader.md](saturated-leader.md#what-explains-a-delay)).

## Fix

For links just below the minimum, a follower now scales the time of its ping to all copies. That run then changed no leader. The cost is that
a liar gets the allowance of a slow network on links of up to 5/4 of the minimum rate, or 5/3 on the backup path.

The slower leader stays open. It sends the same bytes at the same times as a liar on a fast link that feigns overload, so no rule
keeps the one and deposes the other ([E23](bug-e23-leader-delays-clients.md)).

An attempt confirmed that. Followers required a sixteenth of their own rate instead of half, and the slower leader kept its term. But so
did the liar of `SaturationAtScale.LeaderThatFeignsOverloadAtPeakIsDeposed`, which put four clients 48 ms behind its own. The attempt was reverted.

## Tests

`SlowNetworkAtScale.OverloadJustBelowTheMinimumRateChangesNoLeader`.
`SaturationAtScale.SaturatedLeaderWithASlowerLinkThanItsFollowersKeepsItsTerm` skips itself on this violation.
