#!/usr/bin/env python3
"""Has GNSS-SDR track `canopy generate`'s samples, and holds what it finds against the truth.

By default it judges GPS, and exits 1 unless the median error of its fixes is at most 5 m in three dimensions.
With --galileo-codes it judges Galileo's pilots by code phase and Doppler, since their symbols carry no orbit.
It then exits 1 unless five satellites are tracked for 10 s, and all of those to within 5 m and 2 Hz.
The others may set, or be lost in a dropout.
"""

import argparse
import bisect
import json
import math
import re
import statistics
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
RATE_HZ = 2_600_000
LIMIT_M = 5
LIMIT_HZ = 2
LEAST_TRACKED_S = 10
LEAST_SATELLITES = 5
METRES_PER_DEGREE = 111_200
FIX = re.compile(r"Lat = (\S+) \[deg\], Long = (\S+) \[deg\], Height = (\S+) \[m\]")

CHIP_RATE_HZ = 1.023e6
CHIP_M = 299_792_458 / CHIP_RATE_HZ
CARRIER_HZ = 1575.42e6
GALILEO_CHIPS = 4092
GALILEO_RATE_HZ = 4_096_000
GALILEO_SECONDS = 40
SETTLING_S = 4
LOST_DBHZ = 33  # the world drops each satellite about once a minute
# A line of a tracking channel's dump: seven correlations, the sample at which a code period starts, twelve
# values of the loops, that sample again, and the PRN.
DUMP_LINE = struct.Struct("<7fQ12fdI")

GALILEO_SCENARIO = """
systems = ["G", "E", "C"]
[clock]
offset_ppm = [-0.2, 0.2]
[[venue]]
devices = 1
cn0_dbhz = [45, 45]
rician_k_db = 40
shared_excess_m = 0
walking = 0
churn_per_min = 0
"""

Settings = dict[str, dict[str, object]]

SOURCE: Settings = {
    "SignalSource": {"implementation": "File_Signal_Source", "item_type": "ibyte"},
    "SignalConditioner": {"implementation": "Signal_Conditioner"},
    "DataTypeAdapter": {"implementation": "Ibyte_To_Complex"},
}

# An ordinary open-sky receiver, started cold: it gets nothing but the samples.
GPS: Settings = {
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

# It is told which satellites are in view. It follows a pilot only once it has found its secondary code.
GALILEO: Settings = {
    "Acquisition_1B": {
        "implementation": "Galileo_E1_PCPS_Ambiguous_Acquisition",
        "acquire_pilot": "true",
        "pfa": 0.00001,
        "doppler_max": 5000,
        "doppler_step": 25,
        "bit_transition_flag": "true",
        "coherent_integration_time_ms": 4,
        "blocking": "true",
    },
    "Tracking_1B": {
        "implementation": "Galileo_E1_DLL_PLL_VEML_Tracking",
        "track_pilot": "true",
        "pll_bw_hz": 25,
        "dll_bw_hz": 1,
        "pull_in_time_s": 1,
        "bit_synchronization_time_limit_s": 2,
        "dump": "true",
        "dump_mat": "false",
        "dump_filename": "tracking",
    },
    "TelemetryDecoder_1B": {"implementation": "Galileo_E1B_Telemetry_Decoder"},
    "Observables": GPS["Observables"],
    "PVT": GPS["PVT"],
}


def write_settings(receiver: Settings, rate_hz: int, folder: Path) -> Path:
    lines = ["[GNSS-SDR]", f"GNSS-SDR.internal_fs_sps={rate_hz}"]
    lines.append(f"SignalSource.sampling_frequency={rate_hz}")
    for block, values in (SOURCE | receiver).items():
        lines += [f"{block}.{key}={value}" for key, value in values.items()]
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
    settings = write_settings(GPS, args.rate, folder)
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


def tracked_periods(folder: Path) -> dict[str, list[tuple[float, float]]]:
    """For each satellite, the start and the Doppler shift of each code period, once the loops settle."""
    periods: dict[str, list[tuple[float, float]]] = {}
    for dump in folder.glob("tracking*.dat"):
        data = dump.read_bytes()
        since_s = last_s = -math.inf
        for line in DUMP_LINE.iter_unpack(data[: len(data) // DUMP_LINE.size * DUMP_LINE.size]):
            sample, doppler_hz, cn0_dbhz, rest, prn = line[7], line[9], line[17], line[19], line[21]
            start_s = (sample + rest) / GALILEO_RATE_HZ
            if start_s - last_s > 0.005 or cn0_dbhz < LOST_DBHZ:
                since_s = start_s
            last_s = start_s
            if start_s - since_s > SETTLING_S:
                periods.setdefault(f"E{prn:02}", []).append((start_s, doppler_hz))
    return {satellite: sorted(found) for satellite, found in periods.items()}


def tracking_errors(folder: Path) -> dict[str, list[tuple[float, float]]]:
    """For each Galileo satellite in the sky, the error in metres and hertz of each tracked second."""
    meta = json.loads((folder / "sky.sigmf-meta").read_text())["global"]
    periods = tracked_periods(folder)
    errors: dict[str, list[tuple[float, float]]] = {}
    truths = [json.loads(line) for line in (folder / "sky.truth.jsonl").read_text().splitlines()]
    ends_s = meta["canopy:epoch_ends_s"]
    for truth, start_s, end_s in zip(truths[1:], ends_s, ends_s[1:]):
        oscillator_hz = (end_s - start_s - 1) * CARRIER_HZ
        for satellite in (each for each in truth["satellites"] if each["id"].startswith("E")):
            found = errors.setdefault(satellite["id"], [])
            tracked = periods.get(satellite["id"], [])
            second = tracked[bisect.bisect(tracked, (start_s, 0)):bisect.bisect(tracked, (end_s, 0))]
            if len(second) < 249:
                continue
            chips = (end_s - second[-1][0]) * CHIP_RATE_HZ * (1 + second[-1][1] / CARRIER_HZ)
            error_m = CHIP_M * math.remainder(satellite["code_phase_chips"] - chips, GALILEO_CHIPS)
            error_hz = statistics.mean(hz for _, hz in second) + oscillator_hz - satellite["doppler_hz"]
            found.append((error_m - meta["canopy:signal_delays_m"]["E"], error_hz))
    return errors


def judge_galileo(args: argparse.Namespace, seed: int, folder: Path) -> bool:
    (folder / "sky.toml").write_text(GALILEO_SCENARIO)
    generate = [args.bin.resolve() / "canopy", "generate", "sky.toml", "--out", "sky", "--seed", seed]
    run([*generate, "--seconds", GALILEO_SECONDS, "--galileo-codes", args.galileo_codes.resolve()], folder)
    in_view = json.loads((folder / "sky.truth.jsonl").read_text().splitlines()[0])["satellites"]
    prns = [int(each["id"][1:]) for each in in_view if each["id"].startswith("E")]
    channels: Settings = {"Channels_1B": {"count": len(prns)}, "Channels": {"in_acquisition": len(prns)}}
    channels |= {f"Channel{k}": {"satellite": prn} for k, prn in enumerate(prns)}
    settings = write_settings(GALILEO | channels, GALILEO_RATE_HZ, folder)
    output = run(["gnss-sdr", "-c", settings, "-s", "sky.sigmf-data", "--log_dir=."], folder)
    synchronised = set(re.findall(r"secondary code locked .* PRN (E\d+)", output))
    verdicts = []
    for satellite, errors in tracking_errors(folder).items():
        error_m = statistics.median([error[0] for error in errors] or [math.inf])
        error_hz = statistics.median([error[1] for error in errors] or [math.inf])
        secondary = "found" if satellite in synchronised else "not found"
        print(f"seed {seed}, {satellite}: {len(errors)} s tracked, secondary code {secondary},", end=" ")
        print(f"median error {error_m:.1f} m and {error_hz:.2f} Hz", flush=True)
        if len(errors) >= LEAST_TRACKED_S:
            is_close = abs(error_m) <= LIMIT_M and abs(error_hz) <= LIMIT_HZ
            verdicts.append(is_close and satellite in synchronised)
    return len(verdicts) >= LEAST_SATELLITES and all(verdicts)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=ROOT / "build" / "bin", help="where canopy is")
    parser.add_argument("--rate", type=int, default=RATE_HZ, help="samples a second, for GPS")
    parser.add_argument("--galileo-codes", type=Path, help="the table of the real codes")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    args = parser.parse_args()
    errors: list[tuple[float, float]] = []
    verdicts = []
    for seed in args.seeds:
        with tempfile.TemporaryDirectory() as folder:
            if args.galileo_codes:
                verdicts.append(judge_galileo(args, seed, Path(folder)))
            else:
                errors += judge(args, seed, Path(folder))
    if args.galileo_codes:
        return 0 if all(verdicts) else 1
    print(f"all: {describe(errors)}")
    return 0 if median_3d_m(errors) <= LIMIT_M else 1


if __name__ == "__main__":
    sys.exit(main())
