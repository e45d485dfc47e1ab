# C12, orders: a burst on a slow uplink was sent up to eight times

An independent tester (a model) of the network found it. Twelve clients behind 10 Mbit/s waited 7 to 16 s for orders that the link carries in 2 s.

The client did not see what waited in its socket. It retransmitted on the same stream, timed out, and sent its whole window to the next
ingress, while the old socket still sent the old copy.

It now reads the socket's counters, but only for a request that is late. It retransmits nothing while output is unsent. If that output is also
being delivered, it postpones the timeout and reduces its window to 16 KiB, so a later move repeats little.

A lying ingress controls its TCP acknowledgments, so no rate proves that the uplink is the cause. The timeout is therefore postponed at most twice
per ingress. That is the cost: a liar that trickles a burst holds the client for three timeouts instead of one.

In one run on a busy machine, the burst took 3.3 s and 1.6 times its bytes.

Tests: `IngressChoiceTest.LinkThat*` and the regression test `network/order_burst_collapses_on_member_link`.
