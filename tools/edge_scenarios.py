#!/usr/bin/env python3
"""Runs scenarios from the edges of the integrity envelope, and prints the totals.

Each seed draws a scenario, and then keeps the small changes to it that bring an error nearer to its bound
or to a claimed region. Runs are audited, so a false claim fails a scenario even where the bound held.

Needs only Python 3.11, the folder edge/ beside this file, and the canopy program. Exits 1 if any scenario
breaks a promise or cannot be run.
"""

import argparse
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

from edge.draft import Draft
from edge.families import FAMILIES
from edge.result import Result, print_totals, ratios
from edge.situations import SITUATIONS

SHARES = FAMILIES | SITUATIONS
BY_NAME = {family.__name__: family for family in SHARES}
LONGEST_RUN_S = 900
CLOSE_CALL = 0.8  # A scenario whose error reaches this share of a bound or claim is kept too.
PROMISING = 0.7  # Past this share, a seed gets four times the work.
SAMPLES_COST = 4  # About how much more CPU a device-second takes on samples.


def draw(seed: int, families: list[str]) -> tuple[str, Draft]:
    weights = [SHARES[BY_NAME[name]] for name in families]
    name = random.Random(f"family {seed}").choices(families, weights)[0]
    draft = Draft(seed)
    BY_NAME[name](draft)
    return name, draft


def call(*command: object) -> str:
    """Returns what canopy printed. Exit code 1 is a verdict; any other failure raises."""
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=LONGEST_RUN_S)
    if done.returncode not in (0, 1):
        raise subprocess.SubprocessError(f"exit {done.returncode}: {done.stderr.strip()}")
    return done.stdout


def climb(options: argparse.Namespace, draft: Draft, file: Path, result: Result) -> float:
    """Leaves the worst scenario in the file, and returns how near it came to a bound or a claim."""
    worst, worst_ratios, folder = draft, [0.0], file.parent / "run"
    budget = options.climb / (SAMPLES_COST if result.signal == "samples" else 1)
    while True:
        file.write_text(draft.toml())
        call(options.canopy, "run", file, "--virtual", "--audit", "--signal", result.signal, "-qj1",
             "--out", folder)
        figures = json.loads(call(options.canopy, "check", "--json", folder))
        result.add_run(figures)
        result.add_moved(folder)
        if result.broken or score(ratios(figures)) > score(worst_ratios):
            worst, worst_ratios = draft, ratios(figures)
        if result.broken or result.device_seconds >= budget * (4 if max(worst_ratios) > PROMISING else 1):
            break
        draft = worst.varied(result.runs)
    file.write_text(worst.toml())
    return max(worst_ratios)


def score(run_ratios: list[float]) -> float:
    """Follows the worst ratio, but lets the others rise beneath one that cannot."""
    return sum(ratio ** 4 for ratio in run_ratios)


def compare_with_solo(options: argparse.Namespace, draft: Draft, file: Path, result: Result) -> None:
    """Leaves the file with the date that `canopy plan` gives this seed, so that it repeats the run."""
    file.write_text(draft.toml())
    plan = (options.canopy, "plan", file, "--keep-origin")
    file.write_text(call(*plan, "--print", result.seed))
    figures = json.loads(call(*plan, "--first-sky", result.seed, "--skies", 1, "--signal", result.signal,
                              "-j1", "-q", "--json"))
    sky = figures["cases"][0]["skies"][0]
    result.runs, result.fixes = 1, int(sky.get("pooled", {}).get("fixes", 0))
    result.broken = {re.split(r" \(|:", line)[0]: line for line in sky["faults"]}


def run_seed(seed: int, options: argparse.Namespace) -> Result:
    family, draft = draw(seed, options.families)
    result = Result(seed, family, "samples" if draft.on_samples else options.signal)
    with tempfile.TemporaryDirectory(prefix="canopy-edge-") as scratch:
        file = Path(scratch) / "scenario.toml"
        nearest = 0.0
        try:
            if draft.against_solo:
                compare_with_solo(options, draft, file, result)
            else:
                nearest = climb(options, draft, file, result)
        except subprocess.SubprocessError as error:
            result.broken = {"did_not_run": str(error)}
        if result.broken or nearest >= CLOSE_CALL:
            name = f"{'failed' if result.broken else 'close'}-{family}-{seed}.toml"
            (options.out / name).write_text(file.read_text())
    for promise, example in result.broken.items():
        print(f"FAILED {family} {seed}, worst {result.worst_ratio:.2f}: {promise}: {example}", flush=True)
    return result


def run_seeds(options: argparse.Namespace) -> list[Result]:
    options.out.mkdir(parents=True, exist_ok=True)
    end = time.monotonic() + options.time_limit
    with open(options.out / "results.jsonl", "a", buffering=1) as record:
        def run_in_time(seed: int) -> Result | None:
            if time.monotonic() > end:
                return None
            result = run_seed(seed, options)
            record.write(json.dumps(asdict(result)) + "\n")
            return result

        with ThreadPoolExecutor(options.jobs) as pool:
            seeds = range(options.first_seed, options.first_seed + options.count)
            return [result for result in pool.map(run_in_time, seeds) if result]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--canopy", type=Path, default=Path(__file__).parent.parent / "build/bin/canopy")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--families", nargs="+", choices=BY_NAME, default=list(BY_NAME), metavar="NAME",
                        help=", ".join(BY_NAME))
    parser.add_argument("--signal", choices=["correlator", "samples"], default="correlator",
                        help="front_end always runs on samples")
    parser.add_argument("--climb", type=int, default=2000, metavar="DEVICE_S",
                        help="the work to spend on varying each seed's scenario; 0 runs it as drawn")
    parser.add_argument("--time-limit", type=float, default=float("inf"), metavar="S",
                        help="start no seed after this many seconds")
    parser.add_argument("-j", "--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--out", type=Path, default=Path("runs/edge"),
                        help="for the scenarios that fail or come close, and results.jsonl, which grows")
    parser.add_argument("--print", type=int, metavar="SEED", help="print its first draw, and run nothing")
    parser.add_argument("--merge", type=Path, nargs="+", metavar="RESULTS",
                        help="add up results.jsonl files, where a seed's last result counts, and run nothing")
    options = parser.parse_args()
    if options.print is not None:
        print(draw(options.print, options.families)[1].toml(), end="")
        return 0
    if options.merge:
        lines = [line for path in options.merge for line in path.read_text().splitlines()]
        rows = [Result(**json.loads(line)) for line in lines]
        results = list({(row.seed, row.family, row.signal): row for row in rows}.values())
    elif not os.access(options.canopy, os.X_OK):
        parser.error(f"{options.canopy} is not a program; build it, or name it with --canopy")
    else:
        results = run_seeds(options)
    print_totals(results)
    return int(any(result.broken for result in results))


if __name__ == "__main__":
    sys.exit(main())
