#!/usr/bin/env python3
"""Takes each safeguard of safeguards.toml out of a copy of the sources, and shows which tests then fail.

Exits with 1 if a removal goes unnoticed.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parent.parent


@dataclass(frozen=True)
class Edit:
    file: str
    old: str
    new: str

    def apply(self, text: str) -> str:
        pattern = r"\s+".join(map(re.escape, self.old.split()))
        edited, count = re.subn(pattern, lambda _: self.new, text)
        if count != 1:
            sys.exit(f"{self.file} has `{self.old}` {count} times: bring tools/safeguards.toml up to date")
        return edited


@dataclass(frozen=True)
class Removal:
    name: str
    suite: str
    tests: str  # a regular expression for names in that suite
    breaks: str | None  # the promise that the safeguard guards
    edits: list[Edit]

    def edited_files(self) -> dict[str, str]:
        files = {edit.file: (ROOT / edit.file).read_text() for edit in self.edits}
        for edit in self.edits:
            files[edit.file] = edit.apply(files[edit.file])
        return files


def read_removals() -> list[Removal]:
    table = tomllib.loads((ROOT / "tools/safeguards.toml").read_text())
    return [Removal(name, entry["suite"], entry.get("tests", "."), entry.get("breaks"),
                    [Edit(**table["edits"][key]) for key in entry["edits"]])
            for name, entry in table["removals"].items()]


def run(*words: str | Path) -> None:
    result = subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode != 0:
        sys.exit(result.stdout)


@dataclass(frozen=True)
class Failure:
    test: str
    output: str

    def broken(self) -> list[str]:
        """The promises that the checker found broken."""
        return sorted(set(re.findall(r"BROKEN (\w+)", self.output)))

    def shows(self, removal: Removal) -> bool:
        # GoogleTest prints this last, so a test that hung or crashed lacks it.
        has_ended = "1 FAILED TEST" in self.output
        return has_ended and (removal.breaks is None or removal.breaks in self.broken())

    def __str__(self) -> str:
        return self.test + (f" (broken: {', '.join(self.broken())})" if self.broken() else "")


class Copy:
    def __init__(self, folder: Path, jobs: int) -> None:
        self.source = folder / "source"
        self.build = self.source / "build"
        self.jobs = jobs
        for entry in ROOT.iterdir():
            if entry.is_dir() and not entry.name.startswith((".", "build", "bundle", "runs")):
                shutil.copytree(entry, self.source / entry.name)
        shutil.copy(ROOT / "CMakeLists.txt", self.source)
        launcher = shutil.which("ccache") or ""
        os.environ["CCACHE_BASEDIR"] = str(self.source)
        run("cmake", "-S", self.source, "-B", self.build, "-GNinja",
            f"-DCMAKE_CXX_COMPILER_LAUNCHER={launcher}")

    def failures(self, suite: str, tests: str) -> list[Failure]:
        run("cmake", "--build", self.build, f"-j{self.jobs}", "--target", f"{suite}_test")
        results = self.build / "results.xml"
        folder = next((self.build / "tests").rglob(f"{suite}/CTestTestfile.cmake")).parent
        subprocess.run(["ctest", "--test-dir", folder, f"-j{self.jobs}", "--quiet", "--tests-regex", tests,
                        "--timeout", "900", "--test-output-size-failed", "10000000",
                        "--output-junit", results])
        cases = ElementTree.parse(results).findall("testcase")
        if not cases:
            sys.exit(f"the suite {suite} has no test that matches `{tests}`")
        return [Failure(case.attrib["name"], case.findtext("system-out", ""))
                for case in cases if case.attrib["status"] == "fail"]

    def failures_without(self, removal: Removal) -> list[Failure]:
        files = removal.edited_files()
        originals = {file: (self.source / file).read_text() for file in files}
        self.write(files)
        failures = self.failures(removal.suite, removal.tests)
        self.write(originals)
        return [failure for failure in failures if failure.shows(removal)]

    def write(self, files: dict[str, str]) -> None:
        for file, text in files.items():
            (self.source / file).write_text(text)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", nargs="?", default="", help="only the removals whose names start with this")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    removals = [removal for removal in read_removals() if removal.name.startswith(options.prefix)]
    if not removals:
        parser.error(f"no removal starts with `{options.prefix}`")
    for removal in removals:
        removal.edited_files()

    unnoticed = []
    with tempfile.TemporaryDirectory() as folder:
        copy = Copy(Path(folder), options.jobs)
        for suite in sorted({removal.suite for removal in removals}):
            tests = "|".join(removal.tests for removal in removals if removal.suite == suite)
            if failures := copy.failures(suite, tests):
                print(*(failure.output for failure in failures))
                sys.exit("These fail with every safeguard in place:\n  " + "\n  ".join(map(str, failures)))
        for removal in removals:
            failures = copy.failures_without(removal)
            if not failures:
                unnoticed.append(removal.name)
            print(f"Without {removal.name}:", *(list(map(str, failures)) or ["NO TEST SHOWS IT"]),
                  sep="\n  ", flush=True)
    print(f"{len(removals) - len(unnoticed)} of {len(removals)} removals made a test fail")
    for name in unnoticed:
        print(f"No test shows the removal of `{name}`", file=sys.stderr)
    return 1 if unnoticed else 0


if __name__ == "__main__":
    sys.exit(main())
