"""The lists that the manual promises, read from the manual and not from the code."""
import re
from functools import cache
from pathlib import Path

DOCS = Path(__file__).resolve().parents[2] / "docs"


@cache
def reason_codes() -> set[str]:
    """The codes that this release may write on a line."""
    section = (DOCS / "outputs.md").read_text().split("## Reason codes")[1].split("\n## ")[0]
    return set(re.findall(r"^\| `(\w+)` \|", section, re.MULTILINE)) - {"unknown", "no_samples"}


@cache
def hypotheses() -> set[str]:
    """The names that head a row of a table on the page about integrity."""
    return set(re.findall(r"^\| `(\w+)` \|", (DOCS / "integrity.md").read_text(), re.MULTILINE))


@cache
def status_names(field: str) -> set[str]:
    """The values that the manual lists for `problems`, `bound_cause` or `anchors`."""
    lead = {"problems": "| Problem |", "bound_cause": "| Cause |", "anchors": "`anchors` gives"}[field]
    passage = (DOCS / "daemon.md").read_text().split(lead)[1].split("\n\n")[0]
    return set(re.findall(r"`(\w+)`" if field == "anchors" else r"^\| `(\w+)`", passage, re.MULTILINE))
