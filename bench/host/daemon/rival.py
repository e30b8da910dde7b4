#!/usr/bin/env python3
"""Times canopyd and GNSS-SDR, by turns, on one file of 12 strong satellites."""

import argparse
import re
import resource
import shutil
import subprocess
import tempfile
from pathlib import Path

SECONDS = 120
SCENARIO = """
start = 2024-03-01T13:50:00Z
origin = { lat_deg = 1, lon_deg = 104, height_m = 20 }
clock = { offset_ppm = [0, 0], ramp_ppb_s = [0, 0] }
[[venue]]
name = "roof"
devices = 1
cn0_dbhz = [45, 45]
rician_k_db = 40
walking = 0
churn_per_min = 0
"""


def timed(words: list[str], folder: Path) -> tuple[float, str]:
    """Milliseconds of CPU for each second of signal, and what the program printed."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    printed = subprocess.check_output(words, cwd=folder, stdin=subprocess.DEVNULL, text=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return (after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime) * 1000 / SECONDS, printed


def time_canopyd(programs: Path, folder: Path) -> tuple[float, int]:
    shutil.rmtree(folder / "log", ignore_errors=True)
    watch = [f"{programs}/canopy", "watch", "./socket", "--epochs", str(SECONDS - 1)]
    with open(folder / "lines", "w") as lines, subprocess.Popen(watch, cwd=folder, stdout=lines):
        options = ("--id 1 --solo --quiet --data log --listen ./socket --samples sky.sigmf-meta "
                   "--navigation sky.rnx --position-limit-m 300 --time-limit-s 0.021 "
                   "--frequency-limit-ppm 0.1")
        cpu_ms, _ = timed([f"{programs}/canopyd", *options.split()], folder)
    return cpu_ms, (folder / "lines").read_text().count('"status":"fix"')


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path, help="GNSS-SDR's settings for a file of 8-bit IQ")
    parser.add_argument("--rate", default="2600000")
    parser.add_argument("--seeds", nargs="+", default=["1", "2", "3"])
    parser.add_argument("--programs", type=Path, default=Path(__file__).resolve().parents[3] / "build/bin")
    arguments = parser.parse_args()
    programs = arguments.programs.resolve()
    settings = re.sub(r"(internal_fs_sps|sampling_frequency)=\d+", rf"\1={arguments.rate}",
                      arguments.config.read_text())
    for seed in arguments.seeds:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            (folder / "roof.toml").write_text(SCENARIO)
            (folder / "rival.conf").write_text(settings)
            timed([f"{programs}/canopy", "generate", "roof.toml", "--out", "sky", "--seconds", str(SECONDS),
                   "--rate", arguments.rate, "--seed", seed], folder)
            theirs, printed = timed(["gnss-sdr", "--config_file=rival.conf", "--signal_source=sky.sigmf-data",
                                     "--log_dir=."], folder)
            ours, fixes = time_canopyd(programs, folder)
            print(f"seed {seed}: GNSS-SDR {theirs:.0f} ms/s, {printed.count('Position at')} fixes; "
                  f"canopyd {ours:.1f} ms/s, {fixes} fixes; {theirs / ours:.1f} times less", flush=True)


if __name__ == "__main__":
    main()
