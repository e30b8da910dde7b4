#!/usr/bin/env python3
"""Generates a field trial of standing receivers, and pools it with surveyed offsets and no timestamps.

The recordings start seconds apart and differ in rate. They stay in the folder, and a later run reuses them.
"""
import argparse
import json
import math
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CANOPY = Path(__file__).resolve().parents[3] / "build/bin/canopy"
RATES_HZ = [4_096_000, 2_048_000, 2_400_000]
WGS84_A_M = 6378137.0
WGS84_E2 = 6.69437999014e-3


def generate(folder: Path, receiver: int) -> dict[str, float]:
    """Returns the receiver's first truth line."""
    stem = folder / str(receiver)
    if not stem.with_suffix(".sigmf-meta").exists():
        subprocess.run([CANOPY, "generate", folder / "site.toml", "--device", str(receiver), "--out", stem,
                        "--from", str(receiver * 0.73 % 5),
                        "--rate", str(RATES_HZ[receiver % len(RATES_HZ)])],
                       check=True, stdout=subprocess.DEVNULL)
    with stem.with_suffix(".truth.jsonl").open() as lines:
        truth: dict[str, float] = json.loads(next(lines))
        return truth


def offset_m(origin: dict[str, float], place: dict[str, float]) -> list[float]:
    latitude = math.radians(origin["lat_deg"])
    w2 = 1 - WGS84_E2 * math.sin(latitude) ** 2
    east = math.radians(place["lon_deg"] - origin["lon_deg"]) * WGS84_A_M / math.sqrt(w2) * math.cos(latitude)
    north = math.radians(place["lat_deg"] - origin["lat_deg"]) * WGS84_A_M * (1 - WGS84_E2) / w2**1.5
    return [round(metres, 2) for metres in (east, north, place["height_m"] - origin["height_m"])]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="about 6 GB with the defaults")
    parser.add_argument("--receivers", type=int, default=12)
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--systems", default="GEC")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    folder: Path = args.folder
    folder.mkdir(parents=True, exist_ok=True)
    systems = f"systems = {json.dumps(list(args.systems))}\n"
    (folder / "site.toml").write_text(
        f"seed = {args.seed}\nduration_s = {args.seconds}\n{systems}[[venue]]\nname = 'site'\n"
        f"devices = {args.receivers}\ncn0_dbhz = [15, 20]\nwalking = 0\nchurn_per_min = 0\n")
    ids = range(1, args.receivers + 1)
    with ThreadPoolExecutor(args.jobs) as threads:
        places = list(threads.map(lambda receiver: generate(folder, receiver), ids))

    origin = places[0]
    true_origin = [origin[key] for key in ("lat_deg", "lon_deg", "height_m")]
    trial = f"navigation = '1.rnx'\n{systems}true_origin = {true_origin}\n"
    if "E" in args.systems:
        trial += "galileo_codes = '1.galileo.txt'\n"
    for receiver, place in zip(ids, places):
        trial += f"[[receiver]]\nsamples = '{receiver}.sigmf-meta'\noffset_m = {offset_m(origin, place)}\n"
    (folder / "trial.toml").write_text(trial)
    subprocess.run([CANOPY, "pool", folder / "trial.toml", "--out", folder / "run", "--jobs", str(args.jobs)],
                   check=True)


if __name__ == "__main__":
    main()
