#!/usr/bin/env python3
"""Runs fault scenarios in real time, and holds each against the promises with checks of its own.

Exits with 0 if every promise held, 1 if one was broken, and 2 if a run or its records failed.
"""
import argparse
import json
import os
import random
import resource
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from audit import __doc__ as checks_text
from audit.claims import check_claims
from audit.clients import check_clients
from audit.equipment import check_equipment, read_bulletins
from audit.faults import check_faults
from audit.live import SEEN, run_live
from audit.outputs import check_outputs
from audit.pooling import check_pooling
from audit.provenance import check_provenance, check_replays
from audit.records import read_run
from audit.status import check_statuses
from audit.verdict import Verdict

TOOLS = Path(__file__).resolve().parent
SCENARIOS = [TOOLS / "audit" / "scenarios" / f"{name}.toml"
             for name in ("machine", "crashes", "lies", "radios", "wrong-time", "restarts", "near-peers",
                          "rotation", "instants", "field-crashes", "field-equipment", "field-anchors",
                          "field-lies")]
CORES_FOR_A_RUN = 5


def judge(canopy: Path, folder: Path) -> Verdict:
    seen = json.loads((folder / SEEN).read_text()) if (folder / SEEN).exists() else None
    run, verdict = read_run(canopy, folder, seen.get("rotted", []) if seen else []), Verdict()
    verdict.figures["seed, commit"] = f"{run.manifest['seed']}, {run.manifest['commit']}"
    check_outputs(run, verdict)
    logged = check_provenance(run, verdict)
    check_replays(canopy, run, verdict)
    check_claims(canopy, run, seen.get("revoked", []) if seen else [], verdict)
    check_faults(run, seen["outside"] if seen else [], verdict)
    needed = ["bounds", "synced_before_sent", "replay", "no_claim_is_false"]
    if seen:
        check_clients(run, seen, logged, verdict)
        verdict.figures["exit code of the runner"] = str(seen["exit_code"])
        needed += ["clients_agree", "watch_is_never_stale", "nmea_is_never_stale"]
    if seen and run.by_hand:
        check_statuses(run, seen["statuses"], verdict)
        check_equipment(run, seen, read_bulletins(run), verdict)
        check_pooling(run, seen, verdict)
        late = sum(map(len, run.manifest["machine"]["late_radio_seconds"].values()))
        verdict.figures["samples later than stated"] = f"in {late:,} device-seconds"
        needed += ["gpsd_agrees", "status_agrees", "crowd_finds_itself"]
        if run.manifest["scenario"]["bulletin"]["reach"] > 0:
            needed += ["bulletin_is_the_operators"]
    for promise in needed:
        verdict.hold("was_tested", verdict.cases[promise] > 0, "no case of", promise)
    return verdict


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, epilog=checks_text,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("targets", nargs="*", type=Path, default=SCENARIOS, metavar="SCENARIO_OR_RUN",
                        help="scenarios to run, or folders of finished runs (default: the audit's own)")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9), help="default: a fresh one")
    parser.add_argument("--systems", help="such as G, for scenarios that name none (default: all three)")
    parser.add_argument("--out", type=Path, default=TOOLS.parent / "runs" / "audit", help="for the runs")
    parser.add_argument("-j", "--jobs", type=int,
                        default=max(1, len(os.sched_getaffinity(0)) // CORES_FOR_A_RUN),
                        help=f"scenarios at once (default: one for every {CORES_FOR_A_RUN} cores)")
    parser.add_argument("--canopy", type=Path, default=TOOLS.parent / "build" / "bin" / "canopy")
    return parser.parse_args()


def audit_one(arguments: argparse.Namespace, target: Path) -> set[str]:
    """Prints a run's verdict, and returns the promises that it broke."""
    folder = target if target.is_dir() else arguments.out / target.stem
    if not target.is_dir():
        print(f"running {target} with --seed {arguments.seed}", file=sys.stderr)
        run_live(arguments.canopy, target, arguments.seed, arguments.systems, folder)
    verdict = judge(arguments.canopy, folder)
    print(f"{folder}\n{verdict.text()}", flush=True)
    return set(verdict.broken)


def audit(arguments: argparse.Namespace) -> set[str]:
    with ProcessPoolExecutor(arguments.jobs) as workers:
        return set().union(*workers.map(partial(audit_one, arguments), arguments.targets))


def main() -> int:
    arguments = parse_arguments()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    try:
        broken = audit(arguments)
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        print(f"cannot audit: {error}", file=sys.stderr)
        return 2
    print(f"BROKEN: {', '.join(sorted(broken))}" if broken else "Every promise held.")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
