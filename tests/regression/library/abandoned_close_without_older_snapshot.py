"""An engine whose only snapshot includes an abandoned close must continue after a restore.

Retention has removed slot 1. The ceiling is that the engine stops with the retention error. With
--control the backup includes the close.
"""
import runpy
import sys
from pathlib import Path

from verdict import expect_failure

# An engine that stalls until its stop has not applied the close, and then continues.
expect_failure(is_timing_dependent=True)
sys.argv += ["--close", "--one-snapshot"]
runpy.run_path(str(Path(__file__).with_name("restore_after_quiet_period_stops_engine.py")))
