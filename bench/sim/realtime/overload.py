#!/usr/bin/env python3
"""Runs more real daemons than a few cores serve well, on a new seed, and prints their good and missed epochs.

A case is one of:
  venue:N      one venue of N devices
  copies:N     N devices in venues of 40
  surge:N+M    the same with M more, whose daemons are killed at 50 s

Nothing else may use those cores. The program fails if any promise is broken.
"""

import argparse
import json
import os
import secrets
import subprocess
import sys
import tempfile
from pathlib import Path

VENUE_DEVICES = 40
SETTLED_S = 30
LOAD_ENDS_S = 50
RECOVERY_S = 5
SURGE_ENDS_S = 65


def copies(name: str, devices: str, east_m: int = 0) -> str:
    return (f'{{name = "{name}", east_m = {east_m}, devices = {VENUE_DEVICES}, '
            f"copies = {int(devices) // VENUE_DEVICES}}}")


def scenario_of(case: str) -> tuple[str, list[tuple[int, int]]]:
    """The scenario's text, and the spans to give figures for."""
    kind, _, size = case.partition(":")
    loaded = (SETTLED_S, LOAD_ENDS_S)
    if kind == "venue":
        return f'venue = [{{name = "hall", devices = {int(size)}}}]', [loaded]
    if kind == "copies":
        return f"venue = [{copies('station', size)}]", [loaded]
    if kind != "surge":
        raise ValueError(case)
    staying, _, leaving = size.partition("+")
    return (f"venue = [{copies('station', staying)}, {copies('surge', leaving, 100_000)}]\n"
            f'event = [{{kind = "kill", venue = "surge", at_s = {LOAD_ENDS_S}, for_s = {SURGE_ENDS_S}}}]',
            [loaded, (LOAD_ENDS_S + RECOVERY_S, SURGE_ENDS_S)])


def case(text: str) -> str:
    scenario_of(text)
    return text


def measure(canopy: str, name: str, seed: int, options: list[str]) -> None:
    text, spans = scenario_of(name)
    with tempfile.TemporaryDirectory() as folder:
        scenario, out = Path(folder, "scenario.toml"), Path(folder, "run")
        scenario.write_text(f"seed = {seed}\nduration_s = {spans[-1][1]}\n{text}\n")
        run = subprocess.run([canopy, "run", scenario, "--out", out, "--quiet", *options],
                             capture_output=True, text=True, check=False)
        if run.returncode != 0:
            sys.exit(f"{name} failed on seed {seed}:\n{run.stdout}{run.stderr}")
        cpu = json.loads((out / "run.json").read_text())["cpu"]
        for from_s, to_s in spans:
            checked = subprocess.run([canopy, "check", "--json", f"--from={from_s}", f"--to={to_s}", out],
                                     capture_output=True, check=True)
            verdict = json.loads(checked.stdout)
            print(f"{name} seed {seed}, {from_s} to {to_s} s: good {verdict['good_fix_rate']:.2%}, "
                  f"missed {verdict['missed_share']:.2%}, bound {verdict['bound_h_m']['p50'] or 0:.0f} m, "
                  f"canopyd {1e3 * cpu['canopyd_s'] / cpu['device_seconds']:.1f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("canopy")
    parser.add_argument("cases", nargs="*", type=case, default=["venue:200", "surge:240+160"])
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--seed", type=int, default=1000 + secrets.randbelow(10**6))
    parser.add_argument("--audit", action="store_true", help="also check every claim, which takes more CPU")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < arguments.cores:
        sys.exit(f"--cores is {arguments.cores}, but only {len(cores)} can be used")
    os.sched_setaffinity(0, cores[:arguments.cores])
    for name in arguments.cases:
        measure(arguments.canopy, name, arguments.seed, ["--audit"] if arguments.audit else [])


if __name__ == "__main__":
    main()
