# A store of release 0.2.0 does not state its durability

Since 0.3.0 a manifest says whether its commits were acknowledged before their sync. An older one does not, so its first start believes `cluster.toml`.
That is wrong if the operator changed `durability` to `disk` under 0.2.0 after a power cut, and upgraded before any node had started.

## No fix is possible

Both durabilities of 0.2.0 use the same writer and the same records, and its `set-durability` leaves no trace but the new value. Take two executions.

1. The cluster runs with `memory`. It acknowledges orders 1 to 500, and the site loses power when the disks have synced 498. The operator signs `disk`.
2. The cluster runs with `disk`, or changed to it long ago. Orders 499 and 500 are still on their way to the nodes when the site loses power, so they are never acknowledged.

Both leave the same 498 orders on each disk, no high-water mark, and the same `cluster.toml`. In execution 2 the nodes must resume unaided. In
execution 1, doing so assigns two acknowledged slots again without a new generation.

## The default

| Option | Result |
|---|---|
| Treat every such store as unsynced | Each upgrade from 0.1.0 or 0.2.0 that includes a reboot needs `accept-loss`. That closes all sessions, and its report claims a possible loss on a cluster with the default durability that lost nothing |
| Wait for the operator's confirmation | The operator can only repeat what the signed `cluster.toml` says, and a step that every upgrade needs gets scripted |
| **Believe `cluster.toml` once, and refuse the change that would falsify it** | Chosen |

The first start records the durability in the manifest, and `set-durability disk` is refused until a majority of the nodes runs. So the current
release cannot create execution 1. The two orders are lost in any case; the choice only decides whether a generation announces that.

What remains is a precondition of the upgrade, which the changelog states: the first start must use the durability with which the nodes last ran. An operator who has
already changed it runs `set-durability memory` first.

`MemoryUpgradeTest.StoreThatStatesNoDurability*` checks both halves: such a store follows `cluster.toml`, and with the precondition met it waits for
`accept-loss`, also after a later change to `disk`.
