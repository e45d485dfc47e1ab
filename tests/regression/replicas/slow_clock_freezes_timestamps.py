"""Timestamps must stay about 5 s behind at most (SE4), and one zone's loss needs no command (SB1).

Replica 4's wall clock is one hour slow, which has no effect while all five replicas run. Replicas
0 and 1 and memory nodes 0 and 1 then die. With `--control` all clocks are correct.
"""
import json
import time

from cluster_harness import Cluster, get_program_path, run_checked
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

ORDER_COUNT = 20
MAX_LAG_SECONDS = 6

expect_failure()

with Cluster(tuning={}) as cluster:
    cluster.start("replica", 4, env={
        "LD_PRELOAD": get_program_path("clock_offset_shim"),
        "CLOCK_OFFSET_SECONDS": "0" if IS_CONTROL else "-3600",
    })
    cluster.start_all()
    submit_times = []
    for order_index in range(ORDER_COUNT):
        if order_index == 2:
            for index in (0, 1):
                cluster.kill("replica", index)
                cluster.kill("memory", index)
        submit_times.append(time.time())
        exit_code, _, errors = cluster.submit(client=order_index % 16)
        if exit_code != 0:
            fail_setup(f"submit exited with {exit_code}: {errors}")
        time.sleep(1.5)
    lines = run_checked(cluster, "tail", "--json", "--no-follow").splitlines()
    timestamps = [json.loads(line)["timestamp_ns"] / 1e9 for line in lines]
    lags = [submit_time - stamp for submit_time, stamp in zip(submit_times, timestamps)]
    print("seconds from each timestamp to its order's submission:", *(f"{lag:.1f}" for lag in lags))
    print(cluster.run("status")[1])
    finish(
        max(lags) < MAX_LAG_SECONDS,
        f"expected no timestamp over {MAX_LAG_SECONDS} s before its order's submission; got "
        f"{max(lags):.1f} s, and {len(set(timestamps))} distinct timestamps in {len(lags)} orders",
        is_within_ceiling=len(lags) == ORDER_COUNT and timestamps == sorted(timestamps),
    )
