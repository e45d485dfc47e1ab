# Moved replicas and differing cluster files

## An address change without a commit

A replacement is a log entry, so it cannot help when three replicas' hosts are gone.

| Option | Result |
|---|---|
| Repoint DNS names | Works where names are used, but not for addresses in the file |
| Memory nodes store the addresses | More durable state, and clients cannot reach memory nodes, so replicas relay it anyway |
| The moved replica carries the operator's statement in its cluster file and tells the replicas that it dials | Chosen. No state, and the command needs no running node. A replica that restarts with an old file is told again |

Moves are ordered by (key version, move count). A separate address table with its own version could not be ordered
against the address in a replacement. If the only survivor lies, it can withhold the moves, and clients need the new file.

On loopback, with four replicas killed and two of them started at new addresses 3 s later, a running client's pending order
was acknowledged 59, 84 and 148 ms after their start (three runs).

## Durability

One host whose file said `"memory"` reported unsynced writes while the cluster promised synced ones. A signature alone
does not stop that: files of version 1 lack it, and after a change the old signed file is still authentic. So nodes also
compare the value in the TLS handshake, which covers both cases in one check.

## What a stale file or one checkpoint can do

These follow from reading the code; no test shows them.

| Reader | Effect of a stale cluster file |
|---|---|
| Memory node | None once it has learned the replacement, which it stores. An empty one takes it from its peers |
| Replica, subscriber | None on decisions. Certificates are checked with the keys that the copy's memory node reports before its logs |
| Client | It counts a replaced key until a correct replica reports the replacement. A false acknowledgment needs three leaked keys of that file, but they need not be current at the same time |

The client's case is open. Binding MACs to a membership version does not help, because the forged quorum has no correct
member. A client would have to ask a memory majority, or store the keys that it learns.

A reader that starts from a checkpoint believes one memory node. Within the fault model that is sound: nodes do not lie, and
since the grant's removal they install only what w replicas signed. The threat model also claimed that orders stay
unforgeable if a node or three replicas lie. That was wrong, because the checkpoint names the clients' keys. To make it true,
the state would have to carry the operator's signature on each key.
