"""Named subscribers, a revocation and a rotated stream key all hold at a promoted site."""
import json

from cluster_harness import NULL, PIPE, SMALL, Cluster, read_line, run_checked, write_line
from restore_helpers import require_refusal
from standby_site import StandbySite
from verdict import finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3)
    west.start_all()
    for name in ("engine", "risk"):
        run_checked(cluster, "admin", "add-subscriber", "--name", name)
    run_checked(cluster, "admin", "revoke-subscriber", "--name", "risk")
    tail = cluster.spawn("tail", "--json", "--subscriber", "engine", stdout=PIPE)
    client = cluster.spawn("submit", "--client", 1, stdin=PIPE, stdout=NULL)
    payloads = []

    def commit_order(payload: str) -> None:
        write_line(client, payload)
        payloads.append(json.loads(read_line(tail))["payload"])

    commit_order("a")
    run_checked(cluster, "admin", "rotate-stream-key", "--no-wait")
    commit_order("b")
    west.promote()
    commit_order("c")
    run_checked(cluster, "admin", "rotate-stream-key", "--no-wait", timeout=60)
    commit_order("d")
    for options in (("--subscriber", "risk"), ()):
        require_refusal(cluster.run("tail", *options, timeout=60), "revoked")
    finish(payloads == list("abcd"), f"expected each order once; got {payloads}")
