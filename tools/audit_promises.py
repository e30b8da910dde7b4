#!/usr/bin/env python3
"""Runs fault scenarios in real time, and holds each against the promises without using `canopy check`.

Exits with 0 if every promise held, 1 if one was broken, and 2 if a run or its records failed.
"""
import argparse
import json
import random
import resource
import subprocess
import sys
from pathlib import Path

from audit.clients import check_clients
from audit.faults import check_faults
from audit.live import SEEN, run_live
from audit.outputs import check_outputs
from audit.provenance import check_provenance, check_replays
from audit.records import read_run
from audit.verdict import Verdict

TOOLS = Path(__file__).resolve().parent
SCENARIOS = [TOOLS / "audit" / "scenarios" / f"{name}.toml"
             for name in ("instants", "crashes", "lies", "machine")]


def judge(canopy: Path, folder: Path) -> Verdict:
    run, verdict = read_run(canopy, folder), Verdict()
    seen = json.loads((folder / SEEN).read_text()) if (folder / SEEN).exists() else None
    verdict.figures["seed, commit"] = f"{run.manifest['seed']}, {run.manifest['commit']}"
    check_outputs(run, verdict)
    logged = check_provenance(run, verdict)
    check_replays(canopy, run, verdict)
    check_faults(run, seen["outside"] if seen else [], verdict)
    needed = ["bounds", "synced_before_sent", "replay"]
    if seen:
        check_clients(run, seen, logged, verdict)
        verdict.figures["exit code of `canopy run`"] = str(seen["exit_code"])
        needed += ["clients_agree", "watch_is_never_stale"]
    for promise in needed:
        verdict.hold("was_tested", verdict.cases[promise] > 0, "no case of", promise)
    return verdict


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("targets", nargs="*", type=Path, default=SCENARIOS, metavar="SCENARIO_OR_RUN",
                        help="scenarios to run, or folders of finished runs (default: the audit's own)")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9), help="default: a fresh one")
    parser.add_argument("--out", type=Path, default=TOOLS.parent / "runs" / "audit", help="for the runs")
    parser.add_argument("--canopy", type=Path, default=TOOLS.parent / "build" / "bin" / "canopy")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    broken: set[str] = set()
    for target in arguments.targets:
        folder = target if target.is_dir() else arguments.out / target.stem
        print(folder, flush=True)
        try:
            if not target.is_dir():
                run_live(arguments.canopy, target, arguments.seed, folder)
            verdict = judge(arguments.canopy, folder)
        except (OSError, ValueError, subprocess.CalledProcessError) as error:
            print(f"cannot audit {target}: {error}", file=sys.stderr)
            return 2
        print(verdict.text(), flush=True)
        broken |= verdict.broken.keys()
    print(f"BROKEN: {', '.join(sorted(broken))}" if broken else "Every promise held.")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
