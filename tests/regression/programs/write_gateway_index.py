"""Writes a gateway's index with the answers to 100 orders of client 7.

With FENCELINE_BUILD at release 0.2.0, `run programs/write_gateway_index OUTPUT_PATH` wrote
tests/fixtures/gateway-index-0.2.0.sqlite.
"""
import shutil
import sys

from cluster_harness import Cluster
from gateway_support import Gateway, write_logins
from verdict import fail_setup

with Cluster() as cluster:
    cluster.start_all()
    cluster.submit(100, client=7)
    write_logins(cluster.dir, {7: "combined"}, engines=[9])
    gateway = Gateway(cluster)
    if not gateway.log_in(7, 1).wait_for_messages(100):
        fail_setup("the index did not replay the answers")
    gateway.stop_process()
    shutil.copyfile(gateway.get_index_path(), sys.argv[1])
