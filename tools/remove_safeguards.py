#!/usr/bin/env python3
"""Switches off each safeguard of safeguards.toml in a finished build, and shows which test then fails.

Exits with 1 if a removal goes unnoticed.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MOST_TEST_S = 900


@dataclass(frozen=True)
class Removal:
    name: str
    suite: str
    tests: str  # a regular expression for names in that suite
    breaks: str | None  # the promise that the safeguard guards
    without: list[str]


def read_removals() -> list[Removal]:
    table = tomllib.loads((ROOT / "tools/safeguards.toml").read_text())
    return [Removal(name, entry["suite"], entry.get("tests", "."), entry.get("breaks"), entry["without"])
            for name, entry in table["removals"].items()]


def check_names(removals: list[Removal]) -> None:
    """A safeguard in no removal would go untested, and a name that the code has lost would remove nothing."""
    sources = [file for file in (ROOT / "src").rglob("*") if file.suffix in (".h", ".cpp")]
    named = {name for file in sources
             for name in re.findall(r"(?<!#define )CANOPY_SAFEGUARD\(\s*(\w+)", file.read_text())}
    listed = {name for removal in removals for name in removal.without}
    faults = [f"`{name}` is in no removal of safeguards.toml" for name in sorted(named - listed)]
    faults += [f"safeguards.toml lists `{name}`, which src/ lacks" for name in sorted(listed - named)]
    if faults:
        sys.exit("\n".join(faults))


@dataclass(frozen=True)
class Outcome:
    passed: bool
    output: str

    def broken(self) -> list[str]:
        """The promises that the checker found broken."""
        return sorted(set(re.findall(r"BROKEN (\w+)", self.output)))

    def shows(self, removal: Removal) -> bool:
        # GoogleTest prints this last, so a test that hung or crashed lacks it.
        has_ended = "1 FAILED TEST" in self.output
        return has_ended and (removal.breaks is None or removal.breaks in self.broken())


@dataclass(frozen=True)
class Test:
    name: str
    command: list[str]
    folder: Path

    def run(self, without: list[str]) -> Outcome:
        # `timeout` ends the test's children too.
        result = subprocess.run(["timeout", "--kill-after=10", str(MOST_TEST_S), *self.command],
                                env=os.environ | {"CANOPY_WITHOUT": ",".join(without)}, cwd=self.folder,
                                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                text=True, errors="replace")
        return Outcome(result.returncode == 0, result.stdout)


def tests_of(build: Path, removal: Removal) -> list[Test]:
    folder = next((build / "tests").rglob(f"{removal.suite}/CTestTestfile.cmake")).parent
    listing = subprocess.run(["ctest", "--test-dir", folder, "--show-only=json-v1", "-R", removal.tests],
                             stdout=subprocess.PIPE, check=True).stdout
    tests = [Test(test["name"], test["command"], folder)
             for test in json.loads(listing)["tests"] if "command" in test]
    if not tests:
        sys.exit(f"the suite {removal.suite} is not built, or has no test that matches `{removal.tests}`")
    return tests


def witness_of(removal: Removal, tests: list[Test]) -> str | None:
    """Describes the first test that fails without the safeguard and passes with it."""
    for test in tests:
        outcome = test.run(removal.without)
        if not outcome.shows(removal):
            continue
        control = test.run([])
        if not control.passed:
            print(control.output)
            sys.exit(f"{test.name} fails with every safeguard in place")
        return test.name + (f" (broken: {', '.join(outcome.broken())})" if outcome.broken() else "")
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", nargs="?", default="", help="only the removals whose names start with this")
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    removals = read_removals()
    check_names(removals)
    removals = [removal for removal in removals if removal.name.startswith(options.prefix)]
    if not removals:
        parser.error(f"no removal starts with `{options.prefix}`")

    # CTest writes its list of a suite when first asked, so it is not asked twice at once.
    tests = [tests_of(options.build.resolve(), removal) for removal in removals]
    unnoticed = []
    with ThreadPoolExecutor(options.jobs) as pool:
        for removal, witness in zip(removals, pool.map(witness_of, removals, tests)):
            if witness is None:
                unnoticed.append(removal.name)
            print(f"Without {removal.name}:\n  {witness or 'NO TEST SHOWS IT'}", flush=True)
    print(f"{len(removals) - len(unnoticed)} of {len(removals)} removals made a test fail")
    for name in unnoticed:
        print(f"No test shows the removal of `{name}`", file=sys.stderr)
    return 1 if unnoticed else 0


if __name__ == "__main__":
    sys.exit(main())
