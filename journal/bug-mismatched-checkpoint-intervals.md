# Mismatched checkpoint intervals deposed leaders

**Cause.** A checkpoint needs equal positions from a witness quorum, and each replica took its positions from its own file. With different
intervals, or with an interval above a memory node's window, the window filled, and only the opening of a new leader trimmed it.

| Option, judged on paper | Verdict |
|---|---|
| Compare the values in the handshake, like the durability | It names the mismatch, but every change then needs a stop of the cluster. |
| The leader marks the positions in the log | A new rule of the log, and a liar could demand a checkpoint for each batch. |
| Use only powers of two, within the windows that the nodes report | Chosen. The positions of a longer interval are among those of each shorter one, so the replicas need not agree. |

**Cost.** An interval of 24 MiB becomes 16 MiB.

**Tests.** `MixedTuningScenario.*`.
