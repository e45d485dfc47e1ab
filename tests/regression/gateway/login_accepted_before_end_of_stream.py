"""GW5: a login whose member ends its stream before Login Accepted is dropped with its orders.

The member's uplink is so slow that the FIN arrives seconds after the login and its first
orders. With --control the gateway pauses, and the uplink is fast.
"""
import runpy
import sys
from pathlib import Path

from verdict import IS_CONTROL

if not IS_CONTROL:
    sys.argv.append("--no-pause")
runpy.run_path(str(Path(__file__).with_name("slow_uplink_commits_ended_login.py")))
