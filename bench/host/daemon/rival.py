#!/usr/bin/env python3
"""Times canopyd and GNSS-SDR, by turns, on one core and one file of strong satellites.

With --galileo-codes the file has Galileo too, and GNSS-SDR gets a channel for each of its satellites.
"""

import argparse
import json
import os
import re
import resource
import shutil
import subprocess
import tempfile
from pathlib import Path

SECONDS = 120
# Its pilots, told which satellites are in view, as canopyd is.
GALILEO = """
Acquisition_1B.implementation=Galileo_E1_PCPS_Ambiguous_Acquisition
Acquisition_1B.acquire_pilot=true
Acquisition_1B.pfa=0.00001
Acquisition_1B.doppler_max=5000
Acquisition_1B.doppler_step=50
Acquisition_1B.bit_transition_flag=true
Acquisition_1B.coherent_integration_time_ms=4
Acquisition_1B.blocking=true
Tracking_1B.implementation=Galileo_E1_DLL_PLL_VEML_Tracking
Tracking_1B.track_pilot=true
Tracking_1B.pll_bw_hz=25
Tracking_1B.dll_bw_hz=1
Tracking_1B.bit_synchronization_time_limit_s=1000
TelemetryDecoder_1B.implementation=Galileo_E1B_Telemetry_Decoder
"""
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
    core = {max(os.sched_getaffinity(0))}
    printed = subprocess.check_output(words, cwd=folder, stdin=subprocess.DEVNULL, text=True,
                                      preexec_fn=lambda: os.sched_setaffinity(0, core))
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return (after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime) * 1000 / SECONDS, printed


def channels(folder: Path) -> str:
    """Pins one of GNSS-SDR's channels to each satellite in view, so that none searches in vain."""
    truth = json.loads((folder / "sky.truth.jsonl").read_text().splitlines()[0])
    ids = [satellite["id"] for satellite in truth["satellites"]]
    gps, galileo = ([int(name[1:]) for name in ids if name[0] == letter] for letter in "GE")
    lines = [f"Channels_1C.count={len(gps)}", f"Channels_1B.count={len(galileo)}",
             f"Channels.in_acquisition={len(gps + galileo)}"]
    lines += [f"Channel{k}.satellite={prn}" for k, prn in enumerate(gps + galileo)]
    return "\n".join(lines) + GALILEO


def time_canopyd(programs: Path, folder: Path, systems: list[str]) -> tuple[float, int]:
    shutil.rmtree(folder / "log", ignore_errors=True)
    watch = [f"{programs}/canopy", "watch", "./socket", "--epochs", str(SECONDS - 1)]
    with open(folder / "lines", "w") as lines, subprocess.Popen(watch, cwd=folder, stdout=lines):
        options = ("--id 1 --solo --quiet --data log --listen ./socket --samples sky.sigmf-meta "
                   "--navigation sky.rnx --position-limit-m 300 --time-limit-s 0.021 "
                   "--frequency-limit-ppm 0.1")
        cpu_ms, _ = timed([f"{programs}/canopyd", *options.split(), *systems], folder)
    return cpu_ms, (folder / "lines").read_text().count('"status":"fix"')


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path, help="GNSS-SDR's settings for a file of 8-bit IQ")
    parser.add_argument("--galileo-codes", type=Path, help="the table of Galileo's real codes")
    parser.add_argument("--rate", help="default: 4096000 with Galileo, and 2600000 without")
    parser.add_argument("--seeds", nargs="+", default=["1", "2", "3"])
    parser.add_argument("--programs", type=Path, default=Path(__file__).resolve().parents[3] / "build/bin")
    arguments = parser.parse_args()
    programs = arguments.programs.resolve()
    codes = ["--galileo-codes", str(arguments.galileo_codes.resolve())] if arguments.galileo_codes else []
    letters = ["G", "E"] if codes else ["G"]
    rate = arguments.rate or ("4096000" if codes else "2600000")
    settings = re.sub(r"(?m)^Channel.*\n", "", arguments.config.read_text())
    settings = re.sub(r"(internal_fs_sps|sampling_frequency)=\d+", rf"\1={rate}", settings)
    for seed in arguments.seeds:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            (folder / "roof.toml").write_text(f"systems = {json.dumps(letters)}{SCENARIO}")
            timed([f"{programs}/canopy", "generate", "roof.toml", "--out", "sky", "--seconds", str(SECONDS),
                   "--rate", rate, "--seed", seed, *codes], folder)
            (folder / "rival.conf").write_text(settings + channels(folder))
            theirs, printed = timed(["gnss-sdr", "--config_file=rival.conf", "--signal_source=sky.sigmf-data",
                                     "--log_dir=."], folder)
            ours, fixes = time_canopyd(programs, folder, ["--systems", ",".join(letters), *codes])
            print(f"seed {seed}: GNSS-SDR {theirs:.0f} ms/s, {printed.count('Position at')} fixes, "
                  f"{printed.count('Loss of lock')} losses of lock; "
                  f"canopyd {ours:.1f} ms/s, {fixes} fixes; {theirs / ours:.1f} times less", flush=True)


if __name__ == "__main__":
    main()
