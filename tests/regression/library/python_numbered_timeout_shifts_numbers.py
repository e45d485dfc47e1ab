"""CL2: a timeout never refuses a numbered order, and a rerun reports the original slots.

A program commits 20 numbered orders, each with a timeout of 0.1 s, under a limit of 4 orders/s, and
flushes. The operator lifts the limit, and the same work runs again. With --control there is no
limit.
"""
from cluster_harness import Cluster, run_checked
from fenceline import Client, FencelineError, OrderStatus
from verdict import IS_CONTROL, finish

ORDERS = [b"BUY %d 100" % number for number in range(1, 21)]

with Cluster() as cluster:
    cluster.start_all()
    if not IS_CONTROL:
        run_checked(cluster, "admin", "set-limit", "--client", 1, "--orders-per-second", 4)
    try:
        with Client(cluster.dir, 1, first_order_number=1) as client:
            outcomes = [client.commit(order, timeout=0.1) for order in ORDERS]
            client.flush(timeout=30)
        print("first run:", [(outcome.order_number, outcome.status.name) for outcome in outcomes])
    except FencelineError as error:
        print("the first run stopped:", error.message)
    run_checked(cluster, "admin", "set-limit", "--client", 1)
    rerun_result = "all committed"
    try:
        with Client(cluster.dir, 1, first_order_number=1) as client:
            for outcome in client.commit_all(ORDERS):
                if outcome.status is not OrderStatus.COMMITTED:
                    rerun_result = outcome.reason
                    break
    except FencelineError as error:
        rerun_result = error.message
    lines = run_checked(cluster, "tail", "--no-follow").splitlines()
    payloads = [line.split("\t")[2].encode() for line in lines]
    finish(
        payloads == ORDERS and rerun_result == "all committed",
        f"expected a rerun that completes all {len(ORDERS)} orders; got {len(payloads)} in the log,"
        f" and: {rerun_result}",
    )
