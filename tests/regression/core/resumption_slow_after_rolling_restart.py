"""CO1: quiet clients must resume within 5 s, also after a rolling restart of the replicas.

This is resumption_waits_for_replays with orders too large for a checkpoint. --control omits the
restart.
"""
import runpy
import sys
from pathlib import Path

from verdict import IS_CONTROL

sys.argv[1:] = ["--order-bytes=300", *(["--no-restart"] if IS_CONTROL else [])]
runpy.run_path(str(Path(__file__).with_name("resumption_waits_for_replays.py")))
