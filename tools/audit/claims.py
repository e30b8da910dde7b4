"""Promises about the claims that a fix's bounds rest on. docs/claims.md describes the records."""
import json
import subprocess
from pathlib import Path

from .records import Json, Run, fixes, sender_of
from .verdict import Verdict


def read_claims(path: Path) -> dict[int, Json]:
    """A device's claims by epoch. A kill may have cut a line short, and such a line states nothing."""
    rows = path.read_text().splitlines() if path.exists() else []
    return {line["epoch"]: line["claims"] for line in (json.loads(row) for row in rows if row.endswith("}"))}


def check_stated(run: Run, verdict: Verdict) -> None:
    """A claim that was never written down cannot be found false, so each fix must have its line."""
    for device, lines in run.outputs.items():
        stated = read_claims(run.folder / "audit" / f"{device}.claims.jsonl")
        for fix in fixes(lines):
            claims = stated.get(fix["epoch"], {})
            peers = {sender_of(grid) for grid in fix.get("grids", [])} - {device}
            verdict.hold("fix_states_its_claims",
                         bool(claims.get("regions")) and set(map(str, claims["peers"])) == peers,
                         device, fix["epoch"])


def check_true(canopy: Path, run: Run, verdict: Verdict) -> None:
    """Most claims are about instants and signals that only the world knows, so `canopy check` judges them."""
    done = subprocess.run([canopy, "check", "--json", run.folder], capture_output=True, check=False)
    if not done.stdout:
        raise ValueError(f"`canopy check` cannot read {run.folder}: {done.stderr.decode().strip()}")
    kinds = json.loads(done.stdout)["claims"]
    verdict.figures["claims judged"] = f"{sum(tally['checked'] for tally in kinds.values()):,}"
    for kind, tally in kinds.items():
        verdict.hold("no_claim_is_false", tally["false"] == 0, kind, tally)


def check_claims(canopy: Path, run: Run, verdict: Verdict) -> None:
    check_stated(run, verdict)
    check_true(canopy, run, verdict)
