"""An archive in S3 is complete after the server's errors, timeouts, lost responses and restart."""
from archive_helpers import (
    export_rows,
    read_archive_status,
    require_same_orders,
    start_archiving_mirror,
    wait_for_archived_slot,
)
from cluster_harness import SMALL, Cluster, wait_until
from restore_helpers import commit_orders, require_refusal
from s3_server import Fault, S3Server, find_server_program
from site_restore import restore_cluster
from verdict import fail_setup, fail_test, finish

LOCATION = "s3://venue/orders/2027"
FAULTS: list[Fault] = ["error", "lost_response", "hang"]

program = find_server_program()
with Cluster(tuning=SMALL) as cluster:
    server = S3Server(cluster, program)
    cluster.start_all()
    server.create_bucket("venue")
    # These fill the first page of the listing of the segments.
    if not server.send_put("venue/orders/2027/history/0/batches/000000/000/000/-[1-1010]"):
        fail_setup("the server refused the additional objects")
    start_archiving_mirror(cluster, 0, LOCATION)
    wait_for_archived_slot(cluster, LOCATION, commit_orders(cluster, 3000), 30)

    for fault in FAULTS:
        server.proxy.fault, server.proxy.fault_count = fault, 0
        commit_orders(cluster, 1500)
        # The repetition of a PUT whose response was lost fails too, so the mirror gives it up.
        if not wait_until(lambda: read_archive_status(cluster).get("failing"), 20):
            fail_test(f"status does not show the fault {fault}: {read_archive_status(cluster)}")
        server.proxy.fault = "none"
        if not wait_until(lambda: not read_archive_status(cluster)["failing"], 20):
            fail_test(f"archiving did not resume after {fault}: {cluster.log('mirror', 0)}")
        if server.proxy.fault_count == 0:
            fail_setup(f"the proxy injected no {fault}")

    server.restart()
    last_slot = commit_orders(cluster, 1500)
    wait_for_archived_slot(cluster, LOCATION, last_slot, 90)
    rows = export_rows(cluster)
    require_same_orders("the archive", export_rows(cluster, "--archive", LOCATION), rows)

    for location, environment, cause in (
        (LOCATION, {"AWS_SECRET_ACCESS_KEY": "wrong"}, "SignatureDoesNotMatch"),
        (LOCATION, {"AWS_ACCESS_KEY_ID": ""}, "needs the environment variables"),
        ("s3://absent-bucket", {}, "NoSuchBucket"),
        ("s3://venue/a?b", {}, "name s3://BUCKET"),
    ):
        require_refusal(cluster.run("verify", "--archive", location, env=environment), cause)

    restore_cluster(cluster, LOCATION)
    require_same_orders("the restored cluster", export_rows(cluster), rows)
    finish(len(rows) == last_slot, f"expected {last_slot} orders; got {len(rows)}")
