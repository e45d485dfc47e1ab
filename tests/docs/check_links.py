#!/usr/bin/python3
"""Fails if a link in a Markdown file leads to no file or heading, or if an alert has no runbook.

Usage: check_links.py ROOT, where ROOT is the checkout or the installed documentation.
"""
import re
import sys
from collections.abc import Iterator
from pathlib import Path

DOCUMENT_PATTERNS = ("*.md", "docs/**/*.md", "journal/**/*.md", "spec/*.md", "workloads/*.md")
RUNBOOK_URL = "file:///usr/share/doc/fenceline/docs/runbooks/alerts.md"
RUNBOOK_PARTS = ("Symptom", "Check", "Action", "Do not")


def read_prose(path: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(), flags=re.M | re.S)


def list_anchors(path: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.M)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def find_dead_links(path: Path) -> Iterator[str]:
    text = re.sub(r"`[^`\n]*`", "", read_prose(path))
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", text):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if not target.exists():
            yield f"{path}: the link {link} leads to no file"
        elif anchor and anchor not in list_anchors(target):
            yield f"{path}: the link {link} leads to no heading"


def find_runbook_errors(root: Path) -> Iterator[str]:
    def split_sections(path: str, pattern: str) -> dict[str, str]:
        parts = re.split(pattern, (root / path).read_text(), flags=re.M)
        return dict(zip(parts[1::2], parts[2::2]))

    alerts = split_sections("packaging/alerts.yml", r"- alert: (\w+)")
    runbooks = split_sections("docs/runbooks/alerts.md", r"^## (\w+)$")
    for name in sorted(alerts.keys() | runbooks.keys()):
        annotation = f"runbook_url: {RUNBOOK_URL}#{name.lower()}\n"
        if annotation not in alerts.get(name, ""):
            yield f"packaging/alerts.yml: no alert {name} has the annotation {annotation.strip()}"
        for part in RUNBOOK_PARTS:
            if f"**{part}" not in runbooks.get(name, ""):
                yield f"docs/runbooks/alerts.md: no section {name} has the part '{part}'"


def check_documents(root: Path) -> int:
    errors = list(find_runbook_errors(root))
    for pattern in DOCUMENT_PATTERNS:
        for path in sorted(root.glob(pattern)):
            errors += find_dead_links(path)
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(check_documents(Path(sys.argv[1])))
