#!/usr/bin/env python3
"""Runs uneven venues in real time on a new seed, checks every answer, and prints the CPU of a device-second.

Given several builds, it runs them in turn on the same seeds, and prints each one's ratios to the first.
A build is the path of its `canopy`, and then `:G` for GPS alone or `:GEC` for three systems. With neither, it
uses its own default, as release 0.1 must.
"""

import argparse
import json
import secrets
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

VENUES = {
    "uneven": """venue = [
  {name = "concourse", devices = 60},
  {name = "platform", east_m = 2000, devices = [30, 45], cn0_dbhz = [13, 22]},
  {name = "passage", north_m = 2000, devices = [15, 25], cn0_dbhz = [17, 26]},
]""",
    "district": """venue = [
  {name = "station", devices = [10, 60], copies = 6},
  {name = "hall", east_m = 20000, devices = 150},
]""",
    "crowd": 'venue = [{name = "concourse", devices = 60}]',
}


class Cost(NamedTuple):
    canopyd_ms: float
    whole_ms: float


def measure(build: str, venues: str, seconds: int, seed: int) -> Cost:
    """Ends the program if a promise was broken, or if too few fixes were good for the cost to mean much."""
    canopy, _, systems = build.partition(":")
    chosen = f"systems = {json.dumps(list(systems))}\n" if systems else ""
    with tempfile.TemporaryDirectory() as folder:
        scenario, out = Path(folder, "scenario.toml"), Path(folder, "run")
        scenario.write_text(f"seed = {seed}\nduration_s = {seconds}\n{chosen}{VENUES[venues]}\n")
        run = subprocess.run([canopy, "run", scenario, "--out", out, "--quiet"], capture_output=True,
                             text=True, check=False)
        if run.returncode != 0:
            sys.exit(f"{build} failed on seed {seed}:\n{run.stdout}{run.stderr}")
        checked = subprocess.run([canopy, "check", "--json", out], capture_output=True, check=True)
        cpu = json.loads((out / "run.json").read_text())["cpu"]
    verdict = json.loads(checked.stdout)
    cost = Cost(1e3 * cpu["canopyd_s"] / cpu["device_seconds"],
                1e3 * (cpu["canopyd_s"] + cpu["world_s"]) / cpu["device_seconds"])
    print(f"{build} seed {seed}: good {verdict['good_fix_rate']:.2%}, canopyd {cost.canopyd_ms:.2f} ms, "
          f"whole run {cost.whole_ms:.2f} ms", flush=True)
    if verdict["availability"] < 0.9:
        sys.exit(f"{build} gave fixes in only {verdict['availability']:.1%} of seconds")
    return cost


def describe(ratios: list[float]) -> str:
    return f"{statistics.median(ratios):.2f} ({min(ratios):.2f} to {max(ratios):.2f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="+", metavar="CANOPY[:SYSTEMS]")
    parser.add_argument("--venues", choices=VENUES, default="uneven", help="a crowd gives each 59 peers")
    parser.add_argument("--seconds", type=int, default=120, help="over 30, as the first 30 are not scored")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    seeds = [1000 + secrets.randbelow(10**6) for _ in range(arguments.rounds)]
    rounds = [[measure(build, arguments.venues, arguments.seconds, seed) for build in arguments.builds]
              for seed in seeds]
    for k, build in enumerate(arguments.builds[1:], 1):
        print(f"{build} over {arguments.builds[0]}: "
              f"canopyd {describe([costs[k].canopyd_ms / costs[0].canopyd_ms for costs in rounds])}, "
              f"whole run {describe([costs[k].whole_ms / costs[0].whole_ms for costs in rounds])}")


if __name__ == "__main__":
    main()
