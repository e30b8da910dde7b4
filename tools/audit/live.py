"""Runs one scenario in real time, with the audit's clients and faults, and saves what they saw."""
import contextlib
import json
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from .meddler import Meddler
from .processes import Daemons, with_nmea
from .records import Json
from .witness import Witness

SEEN = "witness.json"
TURN_S = 0.005
TEND_S = 0.2
MOST_OVERRUN_S = 120


def wait_for_start_ns(runner: "subprocess.Popen[bytes]", folder: Path, launched_unix_s: float) -> int:
    """The start of the run's first epoch, on the monotonic clock."""
    while runner.poll() is None and time.time() < launched_unix_s + MOST_OVERRUN_S:
        with contextlib.suppress(OSError, ValueError, KeyError):
            machine = json.loads((folder / "run.json").read_text())["machine"]
            if machine["start_unix_s"] > launched_unix_s:
                return int(machine["start_monotonic_ns"])
        time.sleep(0.05)
    raise ValueError(f"the run in {folder} did not start")


def attend(canopy: Path, runner: "subprocess.Popen[bytes]", start_ns: int, faults: list[Json], seed: int,
           duration_s: float) -> Json:
    def now_s() -> float:
        return (time.monotonic_ns() - start_ns) * 1e-9

    daemons, witness = Daemons(runner.pid), Witness(canopy)
    meddler = Meddler(faults, seed, runner, daemons, witness, now_s)
    tend_s = now_s()
    try:
        while runner.poll() is None and now_s() < duration_s + MOST_OVERRUN_S:
            witness.read(TURN_S)
            meddler.act()
            if tend_s <= now_s() < duration_s:
                tend_s = now_s() + TEND_S
                for daemon in daemons.discover():
                    witness.follow(daemon)
                witness.tend()
    finally:
        twins = meddler.end_twins()
        witness.close()
        daemons.close()
    return {"start_ns": start_ns, "outside": meddler.applied, "twins": twins, "exit_code": runner.poll(),
            "clients": [client.to_json(start_ns) for client in witness.clients]}


def run_live(canopy: Path, scenario: Path, seed: int, systems: str | None, folder: Path) -> None:
    outside = scenario.with_suffix(".outside.toml")
    faults = tomllib.loads(outside.read_text())["fault"] if outside.exists() else []
    duration_s = tomllib.loads(scenario.read_text()).get("duration_s", 120)
    folder.mkdir(parents=True, exist_ok=True)
    (folder / SEEN).unlink(missing_ok=True)
    launched_unix_s = time.time()
    options = ["--audit", "--quiet", "--seed", str(seed), "--out", str(folder)]
    with (open(folder.with_suffix(".txt"), "wb") as printed,
          tempfile.TemporaryDirectory(dir=folder.parent) as kit):
        if systems:
            text = f"systems = {json.dumps(systems.split(','))}\n{scenario.read_text()}"
            scenario = Path(kit) / scenario.name
            scenario.write_text(text)
        runner = subprocess.Popen([with_nmea(canopy, Path(kit)), "run", scenario, *options],
                                  stdout=printed, stderr=printed)
        try:
            start_ns = wait_for_start_ns(runner, folder, launched_unix_s)
            seen = attend(canopy, runner, start_ns, faults, seed, duration_s)
        finally:
            runner.kill()
            runner.wait()
    (folder / SEEN).write_text(json.dumps(seen))
