"""LM6: an engine must continue if a restore abandons a close after retention removed its last slot.

An earlier close, which the restore keeps, must stay applied. With --control the backup includes
both.
"""
import runpy
import sys
from pathlib import Path

sys.argv.append("--close")
runpy.run_path(str(Path(__file__).with_name("restore_after_quiet_period_stops_engine.py")))
