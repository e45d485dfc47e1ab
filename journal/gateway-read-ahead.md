# How far the gateway reads ahead

## The problem

A member's heartbeats and its Logout Request follow its orders in one stream. The gateway stopped reading at the first order that the client library refused.
The library's back-pressure had since gained a limit on the backlog's age, so the documented bound of 65,536 orders was 256 orders after 2 s of an outage.
A logout then dropped nothing, and a live member was closed as hung. [The limit beyond the bound](gateway-hidden-heartbeats.md) still holds.

## Options

| Option | Verdict |
|---|---|
| A client option that exempts the gateway from the age limit | The next admission rule would need another exemption, and the replicas would get the gateway's whole backlog |
| The gateway queues what the library refuses, up to its own bound | Chosen. The queue exists only during back-pressure, so an admitted order costs one more comparison |
| Beyond the bound, measure silence in the kernel while its receive buffer has space | Built, and removed. In `gateway/backlog_delays_close_of_hung_member` the close still took 30.0 s, as it must while the rest of the backlog waits in the member's kernel |
| Always read 4 MiB more | A fast member that sends in bulk and logs out would lose more orders to the limit of 1 s |
| Read 4 MiB more, once for each backlog, if the input has been full for 2 s in which under 4 MiB arrived | Chosen. That is what a hung member's kernel can hold, so its silence shows. The close took 5.1 s with a timeout of 3 s |

Once the member has closed its socket, the gateway reads the rest without a bound, since the kernel holds it already.

The timer for a backlog beyond all that runs only within 2 s of a commit: one of the member's orders, or any batch that the index has got. It pauses, and does not restart,
so a member with one commit in many seconds is still closed.

## Cost

A member with a backlog takes up to 16 MiB in the library, as much in the gateway, and 4 MiB and a receive buffer for the extension. A member that hangs after it has used the extension
is closed after 30 s, as before. In an outage it is closed only after the outage, when the close can commit anyway.

**Review.** Checked by a model that did not write it: the limit beyond the bound holds, since a live and a hung member with full buffers send the gateway the same segments. A larger bound only moves it.
