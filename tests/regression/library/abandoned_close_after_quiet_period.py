"""LM6: an engine must continue if a restore abandons a close after retention removed its last slot.

With --control the backup includes the close.
"""
import runpy
import sys
from pathlib import Path

from verdict import expect_failure

expect_failure()

sys.argv.append("--close")
runpy.run_path(str(Path(__file__).with_name("restore_after_quiet_period_stops_engine.py")))
