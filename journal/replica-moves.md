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

| Reader | Effect of a stale cluster file |
|---|---|
| Memory node | None once it has learned the replacement, which it stores. An empty one takes it from its peers |
| Replica, subscriber | None on decisions. Certificates are checked with the keys that the copy's memory node reports before its logs |
| Client | It counts a replaced key until a correct replica reports the replacement. A false acknowledgment needs three leaked keys of that file, but they need not be current at the same time |

### Replaced keys

Every `Client` started from the file, so even each new login at a running gateway believed replaced keys again.

| Option | Result |
|---|---|
| Bind MACs to a membership version | The forged quorum has no correct member |
| Wait for more than w replicas | Two may be down |
| Confirm the keys with a memory majority | Clients would need links to memory nodes, whose keys in that file are as stale |
| Rewrite `cluster.toml` | Concurrent processes can lose an update, and deploying the old file undoes it |
| One empty file for each replaced key | Chosen. It only grows and needs no lock. With a read-only directory it lasts for the process |

A client that has never reached a correct replica since the replacements is not protected. This page first called that
unavoidable, [which is wrong](bug-e9-stale-cluster-file.md).

### Checkpoints

A reader believed one memory node's checkpoint, and so the client keys in it. It now checks the state's digest and the
w signatures. Three kinds of valid checkpoint have none that verify: the first of a generation, one under a version 1
grant, and one in a backup from before a replacement that only `cluster.toml` still shows.

| Option for those | Result |
|---|---|
| Refuse them | Stored history no longer opens |
| Store the operator's signature with each client key | Version 1 checkpoints have none, and a forger could claim that origin |
| Require equal copies on two nodes | Nodes keep different checkpoints, so a tolerated fault could block a replay |
| Accept one after a memory majority has offered no signed one | Chosen. It costs two more reads in those cases |
