"""RD6: a subscriber that follows a restore must deliver each session event once.

The backup ends with three session events. With --control there is no restore.
"""
from cluster_harness import Cluster, run_checked, wait_until
from site_restore import restore_cluster
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 1, input="first\n")
    run_checked(cluster, "submit", "--client", 1, input="")
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    output_path = cluster.root / "tail.out"
    with open(output_path, "w") as output:
        cluster.spawn("tail", "--events", stdout=output)
    expected_text = run_checked(cluster, "tail", "--events", "--no-follow")
    if not wait_until(lambda: output_path.read_text() == expected_text, 60):
        fail_setup("tail did not print the history")
    if not IS_CONTROL:
        restore_cluster(cluster, cluster.root / "backup")
    run_checked(cluster, "submit", "--client", 2, input="second\n")
    expected_text = run_checked(cluster, "tail", "--events", "--no-follow")
    wait_until(lambda: output_path.read_text().endswith(expected_text.splitlines(True)[-1]), 60)
    text = output_path.read_text()
    finish(text == expected_text, f"expected {expected_text!r}; got {text!r}")
