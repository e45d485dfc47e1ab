"""A gateway listens beyond loopback only with --allow-plaintext."""
from cluster_harness import Cluster
from gateway_support import Gateway, write_logins
from verdict import fail_test, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    ports = ("--order-port", cluster.base + 60, "--feed-port", cluster.base + 61)
    for host in ("0.0.0.0", "::"):
        exit_code, _, errors = cluster.run("gateway", "--listen-host", host, *ports, timeout=5)
        if not exit_code or "--allow-plaintext" not in errors:
            fail_test(f"expected an error for {host}; got exit code {exit_code}: {errors}")
    states = [
        Gateway(cluster, index, ("--threads", 1, "--listen-host", *options)).log_in(1).is_accepted
        for index, options in enumerate([("localhost",), ("0.0.0.0", "--allow-plaintext")])
    ]
    finish(all(states), f"expected accepted logins on localhost and with the option; got {states}")
