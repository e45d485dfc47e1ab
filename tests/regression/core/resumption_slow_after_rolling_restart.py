"""CO1: quiet clients must resume within 5 s, also after a rolling restart of the replicas.

This is resumption_waits_for_replays with that restart before the crash. --control omits it.
"""
import runpy
import sys
from pathlib import Path

from verdict import IS_CONTROL, expect_failure

expect_failure(is_timing_dependent=True)

sys.argv[1:] = [] if IS_CONTROL else ["--restart-replicas"]
runpy.run_path(str(Path(__file__).with_name("resumption_waits_for_replays.py")))
