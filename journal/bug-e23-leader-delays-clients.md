# E23: a lying leader delays clients by over 10 ms and stays (open)

Found by the simulator ([saturated-leader.md](saturated-leader.md#what-explains-a-delay)) and a review of the threat model.

## How it showed

In the simulator:

- The leader delays by 100 ms the bundles of a client that submits every 3 s, and keeps its term for the run's 15 s. With 500 ms it is deposed.
- On 1 Gbit/s at 5.6 MB/s, it delays all other ingresses by 7 ms and commits three times their bytes as padding. It stays, and their median
  is 11 ms above its own client's. With 8 to 12 ms it was deposed, so the recorded 30 ms was not reproduced.

## Cause

Followers judge the share of time in which a bundle is late, and excuse the time that decided bytes explain. A rare client's bundles take a small
share, and padding counts as decided bytes.

## Fix

One attempt failed. A late bundle with no successor counted as late for another four times its turnaround, and the rare client's test passed.
But one bundle that the network delayed by 200 ms, as a lost packet does, then deposed a correct leader beside two hostile votes, which it does not today.
The attempt was reverted: a few bundles are too few samples to tell a liar from loss.

A stricter rule for padding was not tried; it worsens [E22](bug-e22-correct-leader-deposed.md).

## Cost

None, since the attempt was reverted.

## Tests

`SaturationAtScale.LeaderCannotDelayARareClient` and `SaturationAtScale.LeaderThatFeignsOverloadOnAGigabitLinkFavorsNoClient`, which skip
themselves on this violation.
