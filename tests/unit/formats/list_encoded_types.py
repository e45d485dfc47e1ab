"""Usage: list_encoded_types.py SOURCE_DIRECTORY OUTPUT_FILE

Writes a header that names every message (kType) and signed statement (kDomain) in the headers of
SOURCE_DIRECTORY, so that a new one cannot escape the recorded formats.
"""
import re
import sys
from pathlib import Path

MARKER = re.compile(r"^  static constexpr \S+ (?:kType|kDomain) =", re.M)
STRUCT = re.compile(r"^struct (\w+)", re.M)
NAMESPACE = re.compile(r"^namespace fenceline::(\w+)", re.M)

source_directory, output_path = Path(sys.argv[1]), Path(sys.argv[2])
includes: list[str] = []
calls: list[str] = []
for path in sorted(source_directory.rglob("*.h")):
    text = path.read_text()
    prefixes = [text[:marker.start()] for marker in MARKER.finditer(text)]
    if prefixes:
        includes.append(f'#include "{path.relative_to(source_directory)}"\n')
    for prefix in prefixes:
        name = f"{NAMESPACE.findall(prefix)[-1]}::{STRUCT.findall(prefix)[-1]}"
        calls.append(f"ADD_TYPE({name});")
macro = "#define FENCELINE_FOR_EACH_MARKED_TYPE(ADD_TYPE) " + " ".join(calls) + "\n"
output = "".join(includes) + macro
if not output_path.exists() or output_path.read_text() != output:
    output_path.write_text(output)
