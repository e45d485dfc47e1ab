"""A node that cannot create one of its threads must exit with code 1 and name the cause."""
import itertools
import resource

from cluster_harness import Cluster, get_program_path, wait_until
from verdict import fail_setup, finish

CAUSES = ("TasksMax=", "Resource temporarily unavailable")

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with Cluster() as cluster:
    shim_path = get_program_path("thread_limit_shim")
    unclear_exits = []
    for kind in ("memory", "replica"):
        for thread_count in itertools.count():
            (cluster.root / f"{kind}-0.log").unlink(missing_ok=True)
            environment = {"LD_PRELOAD": shim_path, "FAULT_THREAD_COUNT": str(thread_count)}
            cluster.start(kind, 0, env=environment)
            node = cluster.nodes[kind, 0]
            if wait_until(lambda: node.poll() is not None, 3) is None:
                break
            log = cluster.log(kind, 0)
            if node.returncode != 1 or not any(cause in log for cause in CAUSES):
                unclear_exits.append((kind, thread_count, node.returncode))
            if thread_count > 100:
                fail_setup(f"{kind}-0 does not start: {log}")
        print(f"{kind}-0 runs with {thread_count} further threads")
        cluster.kill(kind, 0)
        if thread_count == 0:
            fail_setup("the shim has no effect")
    finish(
        not unclear_exits,
        f"expected exit code 1 and the cause; (role, thread count, exit code) without them: "
        f"{unclear_exits}",
    )
