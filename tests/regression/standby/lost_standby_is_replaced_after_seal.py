"""A sealed site must be able to hand its history to another standby, if the first is destroyed.

`promote` is killed after the Stop step, and the standby's servers never return. `remove-standby`
must refuse until the operator states that. With --control the promotion is repeated instead.
"""
from cluster_harness import SMALL, Cluster, run_checked
from interruption import kill_before_file
from promotion_support import SMALL_SITE, describe_result, read_slots
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, fail_test, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    site = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    site.start_all()
    last_slot = commit_orders(cluster, 1000, size=8000)
    kill_before_file(cluster, "operator-log/change-", *site.get_promote_arguments())

    if not IS_CONTROL:
        site.kill_servers(site.servers)
        removal = ("admin", "remove-standby", "--site", "west")
        result = cluster.run(*removal)
        if result[0] == 0 or "--standby-is-erased" not in result[2]:
            fail_test(f"expected a refusal that names the flag; got {describe_result(result)}")
        run_checked(cluster, *removal, "--standby-is-erased")
        site = StandbySite(cluster, "east", *SMALL_SITE, "--mirrors", 1)
        site.start_servers(site.servers)
        site.wait_for_mirrors("disconnected")
    print(site.promote())
    commit_orders(cluster, 1, size=10)
    slots, errors = read_slots(cluster, 1)
    finish(
        slots == list(range(1, last_slot + 2)),
        f"expected slots 1 to {last_slot + 1}; got {len(slots)} slots and {errors!r}",
    )
