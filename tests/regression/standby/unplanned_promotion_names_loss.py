"""An unplanned promotion keeps the longest mirror, names its last slot and repeats revocations.

The history starts after retention, and the old hosts then become the standby and take over again.
"""
from cluster_harness import NODES, SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, parse_loss_report, read_stream, require_refusal
from standby_site import StandbySite, read_orders, require_prefix
from verdict import fail_setup, fail_test, finish


def wait_for_mirrored_slot(cluster: Cluster, mirror_id: int, slot: int) -> None:
    source = ("--source", "mirrors", "--mirror", mirror_id)
    run_checked(cluster, "tail", *source, "--from", slot, "--to", slot, "--timeout", 30, timeout=60)


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 6000)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "3MB", "--force")
    if not wait_until(lambda: cluster.status()["first_slot"] > 1, 30):
        fail_setup("retention removed nothing")
    run_checked(cluster, "admin", "set-retention")
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 2)
    west.start_all()

    # The first mirror is the shorter one. The second one stops with its disk synced.
    west.kill_servers([("mirror", 0)])
    kept_slot = commit_orders(cluster, 2000)
    wait_for_mirrored_slot(cluster, 1, kept_slot)
    west.processes["mirror", 1].terminate()
    west.processes["mirror", 1].wait()
    first_slot = cluster.status()["first_slot"] + 1500
    kept_orders = read_orders(cluster, first_slot)
    run_checked(cluster, "admin", "revoke-client", "--client", 9)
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
    if read_stream(cluster, lost_slot + 1)[0] != 1:
        fail_test("a consumer continued from a lost slot")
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
    require_prefix(read_orders(cluster, first_slot), kept_orders)
    finish(last_slot == kept_slot + 2, f"expected slot {kept_slot + 2}; got {last_slot}")
