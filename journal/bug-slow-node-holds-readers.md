# One slow memory node held its readers

**Symptom.** With two nodes that send 10 Mbit/s, a subscriber of release 0.3.0 needed 30.8 s for 32 MB that take 0.2 s from a fast node.

**Cause.** Since [the livelock on a shared link](bug-c12-replay-livelock.md), a read does not time out while its link delivers. One read
cannot tell a slow node from the reader's own slow link.

| Option, judged on paper | Verdict |
|---|---|
| Leave the node if a ping of another returns sooner | On the reader's own link it does too, since it does not queue behind the reply in the sender's socket. The livelock would return. |
| Change the node after each late read | One checkpoint of 14 MiB still takes 11 s, and the timeout adapts until no read is late. |
| Repeat a late read at a second node | It doubles the bytes on a slow shared link, where they hurt most. |
| Fetch 32 KiB from another node, and compare the rates | Chosen. It measures what decides, for at most an eighth of the bytes of slow reads. |

An empty ping of the first node goes with each probe. If it returns first, that node waits for its disk, and the timeout decides as before.

**Tests.** `SourceProbeTest.*` and `network/slow_node_holds_subscribers`, which failed on 0.3.0. The simulator counts no received bytes, so it cannot show this.
