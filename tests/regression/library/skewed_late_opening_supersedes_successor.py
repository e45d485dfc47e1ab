"""CL8, CL10: late_opening_supersedes_successor, with the old processes' clocks an hour ahead.

--control omits the offset.
"""
import runpy
import sys
from pathlib import Path

from verdict import IS_CONTROL

sys.argv[1:] = [] if IS_CONTROL else ["--skew"]
runpy.run_path(str(Path(__file__).with_name("late_opening_supersedes_successor.py")))
