"""Runs one scenario in real time, with the audit's clients and faults, and saves what they saw."""
import contextlib
import json
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from .asker import Asker
from .meddler import Meddler
from .processes import Daemons, with_nmea
from .records import Json
from .witness import Witness

SEEN = "witness.json"
BY_HAND = "field-"  # bench/host/field plays a scenario whose name starts so, to hand-started daemons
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
           duration_s: float, by_hand: bool) -> Json:
    def now_s() -> float:
        return (time.monotonic_ns() - start_ns) * 1e-9

    daemons, witness = Daemons(runner.pid), Witness(canopy)
    meddler = Meddler(faults, seed, runner, daemons, witness, now_s)
    asker = Asker(canopy, now_s)
    tend_s = now_s()
    try:
        while runner.poll() is None and now_s() < duration_s + MOST_OVERRUN_S:
            witness.read(TURN_S)
            meddler.act()
            if by_hand and now_s() < duration_s:
                asker.turn(daemons)
            if tend_s <= now_s() < duration_s:
                tend_s = now_s() + TEND_S
                for daemon in daemons.discover():
                    witness.follow(daemon)
                witness.tend()
    finally:
        twins = meddler.end_twins()
        asker.close()
        witness.close()
        daemons.close()
    return {"start_ns": start_ns, "outside": meddler.applied, "twins": twins, "exit_code": runner.poll(),
            "revoked": meddler.revoked, "rotted": meddler.rotted, "statuses": asker.answers,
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
        by_hand = scenario.name.startswith(BY_HAND)
        command = ([str(canopy.with_name("field_bench")), str(scenario), str(folder), "--audit",
                    f"seed={seed}"]
                   if by_hand else [str(with_nmea(canopy, Path(kit))), "run", str(scenario), *options])
        runner = subprocess.Popen(command, stdout=printed, stderr=printed)
        try:
            start_ns = wait_for_start_ns(runner, folder, launched_unix_s)
            seen = attend(canopy, runner, start_ns, faults, seed, duration_s, by_hand)
        finally:
            runner.kill()
            runner.wait()
    (folder / SEEN).write_text(json.dumps(seen))
