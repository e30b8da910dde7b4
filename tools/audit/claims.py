"""Promises about the claims that a fix's bounds rest on. src/host/claims/file.h has the records."""
import json
import subprocess
import tempfile
from pathlib import Path

from .records import Json, Run, fixes, sender_of
from .verdict import Verdict


def read_records(path: Path) -> list[Json]:
    """A kill may have cut a line short, and such a line states nothing."""
    rows = path.read_text().splitlines() if path.exists() else []
    return [json.loads(row) for row in rows if row.endswith("}")]


def read_claims(path: Path) -> dict[int, Json]:
    """A device's claims by epoch."""
    return {line["epoch"]: line["claims"] for line in read_records(path)}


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


def link_without_census_of_revoked(run: Run, revocations: list[Json], view: Path) -> None:
    """A revoked device hears no one, and so has no witness. The world knows nothing of revocations."""
    (view / "audit").mkdir()
    for path in [*run.folder.iterdir(), *(run.folder / "audit").iterdir()]:
        if path != run.folder / "audit":
            (view / path.relative_to(run.folder)).symlink_to(path.resolve())
    for revocation in revocations:
        for path in (view / "audit" / f"{device}.claims.jsonl" for device in revocation["devices"]):
            lines = read_records(path)
            for line in (line for line in lines if run.second(line["epoch"]) > revocation["at_s"]):
                limits = line["claims"]["limits"]
                limits[:] = [limit for limit in limits if limit["kind"] != "witnesses"]
            path.unlink(missing_ok=True)
            path.write_text("".join(f"{json.dumps(line)}\n" for line in lines))


def check_true(canopy: Path, run: Run, revocations: list[Json], verdict: Verdict) -> None:
    """Most claims are about instants and signals that only the world knows, so `canopy check` judges them."""
    with tempfile.TemporaryDirectory() as view:
        link_without_census_of_revoked(run, revocations, Path(view))
        done = subprocess.run([canopy, "check", "--json", view], capture_output=True, check=False)
    if not done.stdout:
        raise ValueError(f"`canopy check` cannot read {run.folder}: {done.stderr.decode().strip()}")
    kinds = json.loads(done.stdout)["claims"]
    if run.by_hand:
        # These are on a count that starts with each process, which the world does not know.
        # `wire_deadline_is_true` holds the time against the true clock instead.
        kinds = {kind: tally for kind, tally in kinds.items() if kind not in ("time", "guest_time")}
    verdict.figures["claims judged"] = f"{sum(tally['checked'] for tally in kinds.values()):,}"
    for kind, tally in kinds.items():
        verdict.hold("no_claim_is_false", tally["false"] == 0, kind, tally)


def check_claims(canopy: Path, run: Run, revocations: list[Json], verdict: Verdict) -> None:
    check_stated(run, verdict)
    check_true(canopy, run, revocations, verdict)
