"""LM6, RD10: a standby engine takes over although a restore has abandoned the publisher's opening.

With --control the backup includes that opening.
"""
import runpy
import sys
from pathlib import Path

sys.argv.append("--opening")
runpy.run_path(str(Path(__file__).with_name("engine_snapshot_keeps_abandoned_events.py")))
