"""The data that release 0.4.0 has stored must open whole after retention."""
import runpy
import sys
from pathlib import Path

sys.argv.append("--release-0.4")
runpy.run_path(str(Path(__file__).with_name("release_data_after_retention.py")))
