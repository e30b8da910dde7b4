#!/usr/bin/env python3
"""A rolling upgrade: real daemons of two releases in one crowd, half and half.

Each case runs in real time with only old daemons, only new ones, and both. Each half's good fixes in the
mixed crowd are printed beside those of the same devices in a crowd that is all of their release. If a half
loses over 5 points, it is also run without the other half, which shows whether the others harm it or only
fail to help. The world, the drivers and the keys are the old release's, as they are during an upgrade.
"""
import argparse
import json
import math
import shlex
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

SETTLED_S = 30
MOST_LOSS = 5
LINKS = {"lists": "listed = true", "multicast": "listed = false\nmulticast = true"}
# Devices, radius, and the ranging of phones or of radios that give timestamps.
CROWDS = {"group": (12, 25, ""), "hall": (32, 60, ""),
          "handsets": (32, 60, "timestamps = false\nrange_m = 80\nsigma_m = 1.5")}


def read_lines(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def is_good(line: Any, truth: Any) -> bool:
    if line is None or line["status"] != "fix" or line["bound_h_m"] > 75:
        return False
    north = math.radians(line["lat_deg"] - truth["lat_deg"]) * 6_371_000
    east = math.radians(line["lon_deg"] - truth["lon_deg"]) * 6_389_000
    return math.hypot(east * math.cos(math.radians(truth["lat_deg"])), north) <= 15


def good_percent(run: Path, parities: tuple[int, ...]) -> float:
    seconds = []
    for file in run.glob("truth/*.jsonl"):
        if int(file.stem) % 2 in parities:
            lines = {line["epoch"]: line for line in read_lines(run / "outputs" / file.name)}
            seconds += [is_good(lines.get(truth["epoch"]), truth) for truth in read_lines(file)[SETTLED_S:-2]]
    return 100 * sum(seconds) / len(seconds)


class Case:
    def __init__(self, options: argparse.Namespace, crowd: str, link: str) -> None:
        self.options, self.crowd, self.link = options, crowd, link
        self.is_broken = False

    def run(self, name: str, even: Path, odd: Path, share: float = 1) -> Path:
        """`canopy run` starts the canopyd beside it, which here chooses a release by the device's id."""
        o = self.options
        folder: Path = o.folder / f"{self.crowd}-{self.link}-{o.seed}" / name
        (folder / "bin").mkdir(parents=True)
        shutil.copy(o.old / "canopy", folder / "bin")
        (folder / "lib").symlink_to(o.old.parent / "lib")
        chooser = folder / "bin/canopyd"
        chooser.write_text('#!/bin/sh\nfor word; do [ "$last" = --id ] && id=$word; last=$word; done\n'
                           f'[ $((id % 2)) = 0 ] && exec {shlex.quote(str(even / "canopyd"))} "$@"\n'
                           f'exec {shlex.quote(str(odd / "canopyd"))} "$@"\n')
        chooser.chmod(0o755)
        devices, radius_m, ranging = CROWDS[self.crowd]
        (folder / "crowd.toml").write_text(
            f"seed = {o.seed}\nduration_s = {o.seconds}\n[link]\n{LINKS[self.link]}\n[ranging]\n{ranging}\n"
            f"[[venue]]\ndevices = {round(devices * share)}\nradius_m = {radius_m}\nfloors = 1\n"
            "churn_per_min = 0\ncn0_dbhz = [15, 20]\n")
        result = subprocess.run([folder / "bin/canopy", "run", folder / "crowd.toml", "--out", folder / "run",
                                 "--signal", o.signal, "--quiet"], capture_output=True, text=True)
        shutil.rmtree(folder / "bin")
        (folder / "check.txt").write_text(result.stdout + result.stderr)
        if result.returncode != 0:
            self.is_broken = True
            print(f"The check failed: see {folder / 'check.txt'}", flush=True)
        return folder / "run"

    def passes(self) -> bool:
        o = self.options
        mixed = self.run("mixed", o.old, o.new)
        is_harmed = False
        for parity, (name, programs) in enumerate((("old", o.old), ("new", o.new))):
            among_both = good_percent(mixed, (parity,))
            own = good_percent(self.run(name, programs, programs), (parity,))
            text = (f"{self.crowd} by {self.link}, {name} half: {among_both:.1f}% mixed, "
                    f"{own:.1f}% if all are {name}")
            if own - among_both > MOST_LOSS:
                alone = good_percent(self.run(f"{name}-alone", programs, programs, 0.5), (0, 1))
                is_harmed |= alone - among_both > MOST_LOSS
                text += f", {alone:.1f}% without the other half"
            print(text, flush=True)
        return not (is_harmed or self.is_broken)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, text in (("old", "the folder of the old programs"), ("new", "that of the new ones"),
                       ("folder", "for the runs")):
        parser.add_argument(name, type=lambda path: Path(path).resolve(), help=text)
    parser.add_argument("--crowds", nargs="+", choices=CROWDS, default=list(CROWDS))
    parser.add_argument("--links", nargs="+", choices=LINKS, default=list(LINKS))
    parser.add_argument("--signal", choices=["samples", "correlator"], default="correlator")
    parser.add_argument("--seconds", type=int, default=70)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if options.seconds < SETTLED_S + 10:
        parser.error(f"--seconds must be at least {SETTLED_S + 10}")
    sys.exit(not all([Case(options, crowd, link).passes()
                      for crowd in options.crowds for link in options.links]))


if __name__ == "__main__":
    main()
