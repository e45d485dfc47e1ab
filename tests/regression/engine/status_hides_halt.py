"""W5 (MO2): during a halt of all clients, `status` is the same as while trading.

With --control there is no halt.
"""
import re

from cluster_harness import Cluster, run_checked
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    if not IS_CONTROL:
        run_checked(cluster, "admin", "suspend-client", "--all")
    exit_code = cluster.submit()[0]
    text = cluster.run("status")[1]
    print(text)
    is_shown = bool(re.search("halt|suspen", text, re.I))
    finish(
        exit_code == 0 or is_shown,
        f"expected an acknowledgment, or a halt in `status`; got the exit code {exit_code} of"
        f" submit, and shown={is_shown}",
    )
