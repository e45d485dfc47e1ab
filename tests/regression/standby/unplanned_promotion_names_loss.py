"""An unplanned promotion keeps the longest mirror, names its last slot and keeps the registry.

The history starts after retention, and the old hosts then become the standby and take over again.
"""
from cluster_harness import NODES, SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, parse_loss_report, require_refusal
from standby_site import StandbySite, read_orders, require_prefix, wait_for_mirrored_slot
from verdict import fail_setup, fail_test, finish

SUBSCRIBER = ("--subscriber", "risk")


def list_first_slots(cluster: Cluster) -> list[int]:
    status = cluster.status()
    return [source.get("first_slot", 0) for source in (status, *status["mirrors"])]


def stop_mirror(site: StandbySite, mirror_id: int) -> None:
    """The mirror syncs its disk."""
    site.processes["mirror", mirror_id].terminate()
    site.processes["mirror", mirror_id].wait()


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 6000)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "3MB", "--force")
    if not wait_until(lambda: cluster.status()["first_slot"] > 1, 30):
        fail_setup("retention removed nothing")
    run_checked(cluster, "admin", "set-retention")
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 2)
    west.start_all()
    if not wait_until(lambda: min(list_first_slots(cluster)) > 1, 30):
        fail_setup("a mirror still holds the removed history")
    first_slot = max(list_first_slots(cluster)) + 1

    # The first mirror is the shorter one.
    stop_mirror(west, 0)
    kept_slot = commit_orders(cluster, 2000)
    wait_for_mirrored_slot(cluster, 1, kept_slot)
    stop_mirror(west, 1)
    kept_orders = read_orders(cluster, first_slot)
    run_checked(cluster, "admin", "revoke-client", "--client", 9)
    run_checked(cluster, "admin", "suspend-client", "--client", 8)
    run_checked(cluster, "admin", "set-limit", "--client", 7, "--orders-per-second", 4321)
    run_checked(cluster, "admin", "add-subscriber", "--name", "risk")
    run_checked(cluster, "admin", "rotate-stream-key")
    lost_slot = commit_orders(cluster, 10, prefix="lost")
    for node in NODES:
        cluster.kill(*node)
    west.start_servers(west.list_servers("mirror"))
    west.wait_for_mirrors("disconnected")

    require_refusal(cluster.run(*west.get_promote_arguments()), "--old-site-is-stopped")
    report = west.promote("--old-site-is-stopped")
    generation, *slots = parse_loss_report(report)
    if slots != [kept_slot] * 2 or "The retention rule had removed slots 1 to" not in report:
        fail_test(f"expected {kept_slot} kept slots after retention; got {report!r}")
    if "Client 9 is revoked" not in report or cluster.status()["generation"] != generation:
        fail_test(f"expected the revocation and the generation of `status`; got {report!r}")
    if commit_orders(cluster, 1) != kept_slot + 1:
        fail_test("the new site does not continue after the last kept slot")
    require_refusal(cluster.submit(client=9), "revoked")
    require_refusal(cluster.submit(client=8), "suspended")
    if "4321" not in (clients := run_checked(cluster, "admin", "list-clients")):
        fail_test(f"expected the limit of client 7; got {clients!r}")
    next_order = ("--from", kept_slot + 1, "--to", kept_slot + 1, "--generation", generation)
    if "order-0" not in run_checked(cluster, "tail", *SUBSCRIBER, *next_order):
        fail_test("the named subscriber cannot read the new site's order")
    require_refusal(cluster.run("tail", *next_order), "revoked the shared key")
    require_refusal(cluster.run("tail", *SUBSCRIBER, "--from", lost_slot + 1), str(generation))
    require_refusal(cluster.run("memory", "--id", 0), "has been replaced")
    west.wait_for_backfill()

    east = StandbySite(cluster, "east", "--base-port", cluster.base)
    east.start_all()
    east.promote()
    west.kill_servers(west.servers)
    last_slot = commit_orders(cluster, 1)
    require_refusal(cluster.submit(client=9), "revoked")
    east.wait_for_backfill()
    east.kill_servers(east.list_servers("mirror"))
    run_checked(cluster, "verify")
    require_prefix(read_orders(cluster, first_slot, *SUBSCRIBER), kept_orders)
    finish(last_slot == kept_slot + 2, f"expected slot {kept_slot + 2}; got {last_slot}")
