"""GW8: a shutdown must answer the orders that wait behind a replay from a stalled index.

With --control SIGTERM follows the order's answer.
"""
import runpy
import sys
from pathlib import Path

sys.argv.append("--shutdown")
runpy.run_path(str(Path(__file__).with_name("logout_with_stalled_index_drops_answers.py")))
