#!/usr/bin/env python3
"""Has GNSS-SDR track `canopy generate`'s samples, and holds its fixes against the truth.

Exits 1 unless the median error in three dimensions is at most 5 m.
"""

import argparse
import json
import math
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
RATE_HZ = 2_600_000
LIMIT_M = 5
METRES_PER_DEGREE = 111_200
FIX = re.compile(r"Lat = (\S+) \[deg\], Long = (\S+) \[deg\], Height = (\S+) \[m\]")

# An ordinary open-sky receiver, started cold: it gets nothing but the samples.
SETTINGS: dict[str, dict[str, object]] = {
    "SignalSource": {"implementation": "File_Signal_Source", "item_type": "ibyte"},
    "SignalConditioner": {"implementation": "Signal_Conditioner"},
    "DataTypeAdapter": {"implementation": "Ibyte_To_Complex"},
    "Channels_1C": {"count": 12},
    "Channels": {"in_acquisition": 12},
    "Acquisition_1C": {
        "implementation": "GPS_L1_CA_PCPS_Acquisition",
        "pfa": 0.001,
        "doppler_max": 8000,
        "doppler_step": 125,
        "coherent_integration_time_ms": 2,
    },
    "Tracking_1C": {"implementation": "GPS_L1_CA_DLL_PLL_Tracking", "pll_bw_hz": 30, "dll_bw_hz": 0.5},
    "TelemetryDecoder_1C": {"implementation": "GPS_L1_CA_Telemetry_Decoder"},
    "Observables": {"implementation": "Hybrid_Observables"},
    "PVT": {
        "implementation": "RTKLIB_PVT",
        "positioning_mode": "Single",
        "iono_model": "Broadcast",
        "trop_model": "Saastamoinen",
        "elevation_mask": 5,
        "output_rate_ms": 1000,
        "display_rate_ms": 1000,
        "output_enabled": "false",
        "flag_rtcm_server": "false",
    },
}


def write_settings(rate_hz: int, folder: Path) -> Path:
    lines = ["[GNSS-SDR]", f"GNSS-SDR.internal_fs_sps={rate_hz}"]
    lines.append(f"SignalSource.sampling_frequency={rate_hz}")
    lines += [f"{block}.{key}={value}" for block, values in SETTINGS.items() for key, value in values.items()]
    path = folder / "receiver.conf"
    path.write_text("\n".join(lines) + "\n")
    return path


def errors_m(output: str, truth: dict[str, float]) -> list[tuple[float, float]]:
    """The horizontal and the vertical error of each fix."""
    east_scale = math.cos(math.radians(truth["lat_deg"]))
    errors = []
    for lat, lon, height in FIX.findall(output):
        degrees = math.hypot(float(lat) - truth["lat_deg"], east_scale * (float(lon) - truth["lon_deg"]))
        errors.append((METRES_PER_DEGREE * degrees, float(height) - truth["height_m"]))
    return errors


def run(words: list[object], folder: Path) -> str:
    command = [str(word) for word in words]
    return subprocess.check_output(command, cwd=folder, stdin=subprocess.DEVNULL, text=True)


def judge(args: argparse.Namespace, seed: int, folder: Path) -> list[tuple[float, float]]:
    programs = args.bin.resolve()
    generate = [programs / "canopy", "generate", ROOT / "scenarios" / "open-sky.toml", "--out", "sky"]
    run([*generate, "--rate", args.rate, "--seed", seed], folder)
    truth = (folder / "sky.truth.jsonl").read_text().splitlines()
    settings = write_settings(args.rate, folder)
    output = run(["gnss-sdr", "-c", settings, "-s", "sky.sigmf-data", "--log_dir=."], folder)
    errors = errors_m(output, json.loads(truth[0]))
    print(f"seed {seed}: {describe(errors)}", flush=True)
    return errors


def median_3d_m(errors: list[tuple[float, float]]) -> float:
    return statistics.median(math.hypot(*error) for error in errors) if errors else math.inf


def describe(errors: list[tuple[float, float]]) -> str:
    if not errors:
        return "no fixes"
    horizontal_m = statistics.median(error[0] for error in errors)
    return f"{len(errors)} fixes, median error {horizontal_m:.1f} m in 2D, {median_3d_m(errors):.1f} m in 3D"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=ROOT / "build" / "bin", help="where canopy is")
    parser.add_argument("--rate", type=int, default=RATE_HZ, help="samples a second")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    args = parser.parse_args()
    errors: list[tuple[float, float]] = []
    for seed in args.seeds:
        with tempfile.TemporaryDirectory() as folder:
            errors += judge(args, seed, Path(folder))
    print(f"all: {describe(errors)}")
    return 0 if median_3d_m(errors) <= LIMIT_M else 1


if __name__ == "__main__":
    sys.exit(main())
