"""`add-client` without --replace-key locks out a registered client whose key file is not in this
site directory.

A second operator works from a copy of the site directory that predates client 100, and picks the
same identifier. With --control both commands use one directory.
"""
import shutil

from cluster_harness import Cluster, run_checked
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    site_copy, member_directory = cluster.root / "site-copy", cluster.root / "member"
    shutil.copytree(cluster.dir, site_copy, ignore=shutil.ignore_patterns("data"))
    run_checked(cluster, "admin", "add-client", "--client", 100)
    shutil.copytree(cluster.dir, member_directory, ignore=shutil.ignore_patterns("data"))
    if cluster.submit(client=100, dir=member_directory)[0] != 0:
        fail_setup("client 100 cannot trade")
    exit_code, output, error = cluster.run(
        "admin", "add-client", "--client", 100, dir=cluster.dir if IS_CONTROL else site_copy
    )
    can_trade = cluster.submit(client=100, dir=member_directory, timeout=3)[0] == 0
    finish(
        can_trade,
        f"expected a refusal, and that the member still trades; got exit code {exit_code} "
        f"({(output or error).strip()[:40]!r}) and can_trade={can_trade}",
    )
