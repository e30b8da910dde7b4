#!/usr/bin/env python3
"""Prints the numbers of one tier of a build's tests, as a file for `ctest -I`."""

import argparse
import json
import re
import subprocess
import tomllib
from collections.abc import Callable
from pathlib import Path

TESTS = Path(__file__).resolve().parent.parent / "tests"
GATE_SHARE = 0.9  # of the regressions, by count; the largest tenth would add 70% to their time
# A scenario's defaults. They only rank the regressions.
DEFAULT_DEVICES = 40
DEFAULT_DURATION_S = 120

Tier = Callable[[str], bool]


def listed_in(file: Path) -> Tier:
    """Each line is a regular expression for names. Those after a ! are exceptions."""
    lines = [line for line in file.read_text().splitlines() if line and not line.startswith("#")]
    members = [re.compile(line) for line in lines if not line.startswith("!")]
    exceptions = [re.compile(line[1:]) for line in lines if line.startswith("!")]
    return lambda name: any(p.search(name) for p in members) and not any(p.search(name) for p in exceptions)


def device_seconds(file: Path) -> float:
    scenario = tomllib.loads(file.read_text())
    devices = sum(event.get("devices", 0) for event in scenario.get("event", []) if event["kind"] == "crowd")
    for venue in scenario.get("venue", [{}]):
        count = venue.get("devices", DEFAULT_DEVICES)
        devices += (sum(count) / 2 if isinstance(count, list) else count) + venue.get("guests", 0)
    return float(devices * scenario.get("duration_s", DEFAULT_DURATION_S))


def test_of(file: Path) -> str:
    name = re.sub(r"\W", "_", file.stem)
    if file.parent.name == "unheard":
        return f"sweep.Sweep/Unheard.FixesAndBreaksNoPromise/{name}"
    return f"sweep.Sweep/Regression.FixesAndBreaksNoPromise/{name}_as_written"


def small_regressions() -> set[str]:
    """The names of the tests that run the smallest regressions as they are written."""
    folder = TESTS / "verify/sweep"
    files = [*(folder / "regressions").rglob("*.toml"), *(folder / "unheard").glob("*.toml")]
    files.sort(key=lambda file: (device_seconds(file), file))
    return set(map(test_of, files[:int(GATE_SHARE * len(files))]))


def tier_of(tier: str, names: list[str]) -> Tier:
    has_deadlines = listed_in(TESTS / "deadlines.txt")
    is_slow = listed_in(TESTS / "slow.txt")

    def is_quick(name: str) -> bool:
        return not has_deadlines(name) and not is_slow(name)

    if tier == "gate":
        regressions = small_regressions()
        # A renamed test must not drop out of the gate unseen.
        if unknown := regressions - set(names):
            raise SystemExit(f"the build has no test {min(unknown)}")
        return lambda name: is_quick(name) or name.startswith("promises.") or name in regressions
    return {"live": has_deadlines, "simulated": lambda name: not has_deadlines(name), "quick": is_quick}[tier]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build")
    parser.add_argument("tier", choices=["live", "simulated", "quick", "gate"])
    options = parser.parse_args()
    listing = subprocess.run(["ctest", "--test-dir", options.build, "--show-only=json-v1"],
                             stdout=subprocess.PIPE, check=True).stdout
    names = [test["name"] for test in json.loads(listing)["tests"]]
    is_chosen = tier_of(options.tier, names)
    # The first three numbers are a range, which is left empty.
    print(0, 0, 0, *(number for number, name in enumerate(names, 1) if is_chosen(name)), sep=",")


if __name__ == "__main__":
    main()
