"""A client accepts false acknowledgments if a majority of both kinds of node key in its stale
cluster.toml has leaked. With --control, the client has the new file.
"""
from impostor import check_impostor_is_rejected
from verdict import expect_failure

expect_failure()

check_impostor_is_rejected([(kind, index) for kind in ("replica", "memory") for index in range(3)])
