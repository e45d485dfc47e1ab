"""Builds an earlier commit, to which the documented ratios refer."""

import subprocess
import sys
from pathlib import Path

from runner import SOURCE_DIRECTORY

# See journal/baseline.md.
BASELINE_COMMIT = "786e1b52d31b39fa10862f2d5bbb72e2852d759b"


def build_baseline(commit: str) -> Path:
    """Returns the directory of the programs of `commit`."""
    archive = subprocess.run(["git", "-C", SOURCE_DIRECTORY, "archive", commit],
                             stdout=subprocess.PIPE)
    if archive.returncode != 0:
        sys.exit(f"commit {commit} is missing; fetch the full Git history, or pass the "
                 "directory of its programs as --baseline-directory")
    checkout_directory = SOURCE_DIRECTORY / "build/baseline" / commit
    checkout_directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["tar", "-x", "-C", checkout_directory], input=archive.stdout, check=True)
    subprocess.run([checkout_directory / "scripts/build"], stdout=sys.stderr, check=True)
    return checkout_directory / "build/release/bin"
