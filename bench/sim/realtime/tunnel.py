#!/usr/bin/env python3
"""Takes a train of real daemons through a tunnel of one minute, on a new seed, and checks every answer.

It prints the CPU of a device-second in the tunnel, and the waits for a good fix after it. Given several
builds, each as the path of its `canopy`, it runs them in turn on the same seeds and prints their ratios to
the first. It reads the CPU from /proc and the waits from the outputs, so it can judge earlier releases too.
"""

import argparse
import json
import math
import secrets
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from whole_run import describe

ENTRY_S = 30
TUNNEL_S = 60
AFTER_S = 20
GOOD_BOUND_M = 75


def daemons_of(parent: int) -> list[Path]:
    daemons = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            name, _, rest = (process / "stat").read_text().rpartition(")")
        except OSError:  # it has just ended
            continue
        if name.endswith("(canopyd") and int(rest.split()[1]) == parent:
            daemons.append(process)
    return daemons


def cpu_s(daemons: list[Path]) -> float:
    return 1e-9 * sum(int(thread.read_text().split()[0])
                      for daemon in daemons for thread in daemon.glob("task/*/schedstat"))


def lines_of(path: Path) -> list[dict[str, float]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def waits_s(out: Path) -> list[float]:
    """From the signal's return to the end of the window of each device's first fix with a good bound."""
    waits = []
    for truth in (out / "truth").iterdir():
        back = lines_of(truth)[0]["epoch"] + ENTRY_S + TUNNEL_S
        good = [line["epoch"] + 1 - back for line in lines_of(out / "outputs" / truth.name)
                if line["epoch"] >= back and line.get("bound_h_m", math.inf) <= GOOD_BOUND_M]
        waits.append(min(good, default=math.inf))
    return sorted(waits)


def measure(canopy: str, devices: int, seed: int) -> float:
    with tempfile.TemporaryDirectory() as folder:
        scenario, out = Path(folder, "scenario.toml"), Path(folder, "run")
        scenario.write_text(f"""seed = {seed}
            duration_s = {ENTRY_S + TUNNEL_S + AFTER_S}
            venue = [{{name = "train", devices = {devices}, churn_per_min = 0}}]
            event = [{{kind = "fade", at_s = {ENTRY_S}, for_s = {TUNNEL_S}, db = 99}}]""")
        with subprocess.Popen([canopy, "run", scenario, "--out", out, "--quiet"], stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, text=True) as run:
            while run.poll() is None and not daemons_of(run.pid):
                time.sleep(0.05)
            time.sleep(ENTRY_S)
            daemons = daemons_of(run.pid)
            before_s = cpu_s(daemons)
            time.sleep(TUNNEL_S)
            cost_ms = 1e3 * (cpu_s(daemons) - before_s) / (devices * TUNNEL_S)
            report = run.communicate()[0]
        if run.returncode != 0 or len(daemons) != devices:
            sys.exit(f"{canopy} failed on seed {seed}, with {len(daemons)} daemons:\n{report}")
        waits = waits_s(out)
    print(f"{canopy} seed {seed}: {cost_ms:.2f} ms in the tunnel, then waits of "
          f"{statistics.median(waits):g} s at the median and {waits[-1]:g} s at most", flush=True)
    return cost_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="+", metavar="CANOPY")
    parser.add_argument("--devices", type=int, default=40)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    seeds = [1000 + secrets.randbelow(10**6) for _ in range(arguments.rounds)]
    rounds = [[measure(build, arguments.devices, seed) for build in arguments.builds] for seed in seeds]
    for k, build in enumerate(arguments.builds[1:], 1):
        print(f"{build} over {arguments.builds[0]}: {describe([costs[k] / costs[0] for costs in rounds])}")


if __name__ == "__main__":
    main()
