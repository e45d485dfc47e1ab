"""Writes the next release's version of one source file, by the edits in edits.toml."""

import argparse
import sys
import tomllib
from pathlib import Path

EDITS_PATH = Path(__file__).resolve().with_name("edits.toml")
PROJECT_DIRECTORY = EDITS_PATH.parents[2]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", help="relative to the project's directory")
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()

    text = (PROJECT_DIRECTORY / arguments.file).read_text()
    for edit in tomllib.loads(EDITS_PATH.read_text())["edits"]:
        if edit["file"] != arguments.file:
            continue
        if (count := text.count(edit["original"])) != 1:
            sys.exit(
                f"{arguments.file} contains {edit['original']!r} {count} times, expected once; "
                "update tests/next_release/edits.toml"
            )
        text = text.replace(edit["original"], edit["replacement"])
    if "next_release::" in text:
        text = '#include "format_9.h"\n' + text
    arguments.output_path.parent.mkdir(parents=True, exist_ok=True)
    arguments.output_path.write_text(text)


if __name__ == "__main__":
    main()
