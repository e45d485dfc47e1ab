# C12: subscribers on a shared link replayed nothing

**Found by** an independent tester (a model) of the network.

**Symptom.** 40 subscribers on one link of 100 Mbit/s printed no slot in 40 s, while 480 MiB crossed it.

**Cause.** Only a whole frame restarted a read's timeout. The reader then asked the next node and discarded the late reply, which the node
still sent, so every reply queued behind abandoned ones.

**Fix.** A read that has timed out stays open, and the first reply from any node is used. The timeout does not fire while the link
receives bytes. A ping marks the end of the link's queue: once it returns, other frames no longer postpone the timeout. Memory nodes do not
lie, and heartbeats are too few bytes to count.

In one run each, the median of the 40 subscribers got 24,033 slots, and one subscriber on 3 Mbit/s got 26,573.

**Cost.** A node that streams the log and does not answer a read is left after two timeouts, 100 ms, instead of one.

**Tests.** `ReadChannelTest.*` and the regression test `network/replay_livelock_on_shared_link`.
