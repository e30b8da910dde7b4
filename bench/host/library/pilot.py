#!/usr/bin/env python3
"""A live pilot on one machine: daemons and the Python example of libcanopy, behind stand-in radios.

It holds every device to the promises, and prints good fixes and CPU. With --faults it pauses, freezes and
kills the apps. With --record it then pools the recordings, and prints their good fixes beside the live ones.
"""
import argparse
import json
import math
import multiprocessing
import os
import random
import signal
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

Json = dict[str, Any]
GPS_LESS_UNIX_S = 18 - 315_964_800
RATE_HZ = 2_048_000
BUFFER_S = 0.032
SETTLED_S = 25
FAULTS = {"pause": signal.SIGUSR1, "freeze": signal.SIGSTOP, "kill": signal.SIGKILL}
BOOT_ID = Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def read_lines(path: Path) -> list[Json]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def offset_m(a: Json, b: Json) -> tuple[float, float, float]:
    north = math.radians(a["lat_deg"] - b["lat_deg"]) * 6_371_000
    east = math.radians(a["lon_deg"] - b["lon_deg"]) * 6_389_000 * math.cos(math.radians(b["lat_deg"]))
    return east, north, a["height_m"] - b["height_m"]


def sleep_until(unix_s: float) -> None:
    time.sleep(max(unix_s - time.time(), 0))


class Pilot:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.folder: Path = options.folder.resolve()
        self.canopy = str(options.bin / "canopy")
        self.ids = list(range(1, options.devices + 1))
        self.start_s = math.ceil(time.time() + 5 + options.devices * options.seconds / 60)
        self.first_epoch = self.start_s + GPS_LESS_UNIX_S
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.radios: dict[int, multiprocessing.Process] = {}
        self.helpers: list[subprocess.Popen[bytes]] = []
        self.runs: dict[int, list[list[Json]]] = {device: [] for device in self.ids}
        self.truth: dict[int, dict[int, Json]] = {}

    def file(self, device: int, ending: str) -> Path:
        return self.folder / f"{device}{ending}"

    def run_canopy(self, *words: object) -> str:
        return subprocess.check_output([self.canopy, *map(str, words)], text=True)

    def prepare(self) -> None:
        o = self.options
        self.folder.mkdir(parents=True)
        start = datetime.fromtimestamp(self.start_s, timezone.utc).strftime("%FT%TZ")
        scenario = self.folder / "hall.toml"
        scenario.write_text(f"seed = {o.seed}\nstart = {start}\nduration_s = {o.seconds}\n[[venue]]\n"
                            f"devices = {o.devices}\nradius_m = 25\nfloors = 1\nchurn_per_min = 0\n"
                            f"cn0_dbhz = [{o.cn0_dbhz}, {o.cn0_dbhz + 5}]\n")
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda device: self.run_canopy("generate", scenario, "--out", self.file(device, ""),
                                                         "--device", device, "--rate", RATE_HZ), self.ids))
        self.run_canopy("keys", "certify", self.folder / "keys", f"1-{o.devices}")
        for device in self.ids:
            truth = read_lines(self.file(device, ".truth.jsonl"))
            self.truth[device] = {line["epoch"]: line for line in truth}
            for ending in ".samples", ".sensors", ".requests":
                os.mkfifo(self.file(device, ending))
        if time.time() > self.start_s - 1:
            sys.exit("the machine was too slow to make the signal before its start")

    def place(self, device: int, unix_s: float) -> Json:
        """Between the true places at the ends of two epochs."""
        track, epoch = self.truth[device], math.floor(unix_s) + GPS_LESS_UNIX_S
        a, b = (track[min(max(e, min(track)), max(track))] for e in (epoch - 1, epoch))
        return {key: a[key] + (b[key] - a[key]) * (unix_s % 1) for key in ("lat_deg", "lon_deg", "height_m")}

    def radio(self, device: int) -> None:
        """An SDR, a motion sensor, a barometer and a ranging radio like UWB, from now on."""
        sensors = os.open(self.file(device, ".sensors"), os.O_RDWR)

        def write(**members: Any) -> None:
            line = {"boot_id": BOOT_ID, "boottime_ns": time.clock_gettime_ns(time.CLOCK_BOOTTIME), **members}
            os.write(sensors, json.dumps(line).encode() + b"\n")

        def answer_requests() -> None:
            for request in map(json.loads, open(os.open(self.file(device, ".requests"), os.O_RDWR))):
                ends = (self.place(end, time.time()) for end in (device, request["peer"]))
                write(kind="ranging", peer=request["peer"], token=request["token"],
                      distance_m=math.hypot(*offset_m(*ends)) + random.gauss(0, 0.3))

        def feel() -> None:
            for line in read_lines(self.file(device, ".sensors.jsonl")):
                at_s = self.start_s + line.pop("at_ns") * 1e-9
                if line["kind"] != "ranging" and at_s > time.time() - 0.5:
                    sleep_until(at_s)
                    write(**line)

        for task in answer_requests, feel:
            threading.Thread(target=task, daemon=True).start()
        size = round(2 * RATE_HZ * BUFFER_S)
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        with open(self.file(device, ".samples"), "wb", buffering=0) as pipe, \
                open(self.file(device, ".sigmf-data"), "rb") as source:
            for index in range(round(self.options.seconds / BUFFER_S)):
                end_s = self.start_s + (index + 1) * BUFFER_S
                # A radio holds half a second for a reader that has stalled.
                if time.time() < end_s + 0.5:
                    samples = os.pread(source.fileno(), size, index * size)
                    sleep_until(end_s)
                    pipe.write(samples)
            time.sleep(5)

    def listen(self, device: int, process: "subprocess.Popen[bytes]") -> None:
        lines: list[Json] = []
        self.runs[device].append(lines)

        def read() -> None:
            for text in process.stdout or []:
                if b'"epoch"' in text:
                    lines.append({"arrived_s": time.time(), **json.loads(text)})

        threading.Thread(target=read, daemon=True).start()

    def start(self, device: int) -> None:
        o = self.options
        peers = ",".join(f"{peer}=127.0.0.1:{o.port + peer}" for peer in self.ids)
        words = ["--id", device, "--key", self.folder / f"keys/devices/{device}.key", "--members",
                 self.folder / "keys/members", "--data", self.file(device, ".data"), "--udp",
                 f"127.0.0.1:{o.port + device}", "--samples", self.file(device, ".samples"),
                 "--format", "ci8",
                 "--rate", RATE_HZ, "--sample-delay-s", 0.1, "--sensors", self.file(device, ".sensors"),
                 "--ranging-requests", self.file(device, ".requests"), "--navigation", self.file(1, ".rnx"),
                 "--galileo-codes", self.file(1, ".galileo.txt"), "--position", "47.602,-122.337,20",
                 *(["--multicast", "lo", "--multicast-port", o.port] if o.multicast else ["--peers", peers]),
                 *(["--record", self.folder / f"takes/{device}"] if o.record else [])]
        is_app = device in o.apps
        socket = str(self.file(device, ".socket"))
        program = [sys.executable, str(o.app)] if is_app else [str(o.bin / "canopyd"), "--listen", socket]
        environment = {**os.environ, "LD_LIBRARY_PATH": str(o.bin / "../lib")}
        with open(self.file(device, ".err"), "ab") as messages:
            self.processes[device] = subprocess.Popen([*program, *map(str, words)], stdout=subprocess.PIPE,
                                                      stderr=messages, env=environment)
            if not is_app:
                self.helpers.append(subprocess.Popen([self.canopy, "watch", socket], stdout=subprocess.PIPE,
                                                     stderr=messages))
        self.listen(device, self.processes[device] if is_app else self.helpers[-1])
        self.radios[device] = multiprocessing.Process(target=self.radio, args=(device,), daemon=True)
        self.radios[device].start()

    def cpu_s(self, device: int) -> float:
        fields = Path(f"/proc/{self.processes[device].pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def disturb(self, device: int, order: list[str]) -> None:
        for turn, fault in enumerate(order):
            sleep_until(self.start_s + SETTLED_S + 18 * turn + 3 * random.random())
            process = self.processes[device]
            process.send_signal(FAULTS[fault])
            time.sleep(3)
            back_s = time.time()
            if fault == "kill":
                self.radios[device].kill()
                self.start(device)
            else:
                process.send_signal(signal.SIGUSR2 if fault == "pause" else signal.SIGCONT)
            time.sleep(11)
            waits = [line["arrived_s"] - back_s for line in self.runs[device][-1]
                     if line["status"] == "fix" and line["arrived_s"] > back_s]
            outcome = f"a fix in {waits[0]:.1f} s" if waits else "no fix in 11 s"
            print(f"app {device}, after a {fault}: {outcome}")

    def play(self) -> dict[int, float]:
        """Returns the milliseconds of CPU that each device has taken in a second, unless there are faults."""
        o = self.options
        try:
            for device in self.ids:
                self.start(device)
            faults = list(FAULTS)
            for turn, device in enumerate(o.apps if o.faults else []):
                threading.Thread(target=self.disturb, args=(device, faults[turn % 3:] + faults[:turn % 3]),
                                 daemon=True).start()
            sleep_until(self.start_s + SETTLED_S)
            for device, process in self.processes.items():
                if process.poll() not in (None, -signal.SIGKILL):
                    sys.exit(f"device {device} has ended: {self.file(device, '.err').read_text()}")
            before = {} if o.faults else {device: self.cpu_s(device) for device in self.ids}
            sleep_until(self.start_s + o.seconds - 0.5)
            return {device: 1000 * (self.cpu_s(device) - used_s) / (o.seconds - 0.5 - SETTLED_S)
                    for device, used_s in before.items()}
        finally:
            for process in [*self.helpers, *self.processes.values()]:
                process.terminate()
                process.send_signal(signal.SIGCONT)
            for process in self.processes.values():
                process.wait()
            for radio in self.radios.values():
                radio.kill()

    def is_good(self, line: Json) -> bool:
        truth = self.truth[int(line["device"])].get(line["epoch"])
        return bool(line["status"] == "fix" and truth and line["bound_h_m"] <= 75
                    and math.hypot(*offset_m(line, truth)[:2]) <= 15)

    def describe(self, name: str, devices: list[int], lines: dict[int, list[Json]]) -> None:
        epochs = range(self.first_epoch + SETTLED_S, self.first_epoch + self.options.seconds - 2)
        fixes = [line for device in devices for line in lines[device]
                 if line["epoch"] in epochs and line["status"] == "fix"]
        seconds = len(devices) * len(epochs)
        bound_m, peers = (statistics.median([fix[key] for fix in fixes] or [math.nan])
                          for key in ("bound_h_m", "peers"))
        print(f"{name}: {100 * sum(map(self.is_good, fixes)) / seconds:.1f}% good and "
              f"{100 * len(fixes) / seconds:.1f}% fixes in {seconds} s. "
              f"At the median, a bound of {bound_m:.0f} m and {peers:.0f} peers")

    def broken_promises(self) -> list[str]:
        logged = {json.loads(line)["grid"] for device in self.ids
                  for line in self.run_canopy("log", self.file(device, ".data")).splitlines()}
        broken = []
        for device, runs in self.runs.items():
            answered: list[int] = []
            for run in runs:
                if any(b["epoch"] != a["epoch"] + 1 for a, b in zip(run, run[1:])):
                    broken.append(f"device {device}: not one line for each epoch")
                answered += [line["epoch"] for line in run if line["status"] != "missed"]
            if answered != sorted(set(answered)):
                broken.append(f"device {device}: an epoch was answered twice")
            for fix in (line for run in runs for line in run if line["status"] == "fix"):
                east, north, up = offset_m(fix, self.truth[device][fix["epoch"]])
                grids = fix["grids"]
                holds = {"late": fix["arrived_s"] + GPS_LESS_UNIX_S <= fix["epoch"] + 1.25,
                         "outside its bound": math.hypot(east, north) <= fix["sound_bound_h_m"],
                         "outside its vertical bound": abs(up) <= fix["sound_bound_v_m"],
                         "a grid is in no log": logged.issuperset(grids),
                         "a grid is counted twice": len(set(grids)) == len(grids),
                         "a grid is of another epoch": all(f"/{fix['epoch']}/" in grid for grid in grids)}
                broken += [f"device {device}, epoch {fix['epoch']}: {what}"
                           for what, ok in holds.items() if not ok]
        return broken

    def replay(self) -> None:
        self.run_canopy("pool", self.folder / "takes", "--out", self.folder / "replay", "--quiet", "-j", 4)
        outputs = {device: read_lines(self.folder / f"replay/outputs/{device}.jsonl") for device in self.ids}
        self.describe("replayed", self.ids, outputs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin", type=lambda text: Path(text).resolve(), help="the folder of the programs")
    parser.add_argument("folder", type=Path, help="a new one, for the files: 4 MB for each device-second")
    example = Path(__file__).parents[3] / "examples/python/canopy_app.py"
    parser.add_argument("--app", type=Path, default=example)
    parser.add_argument("--apps", type=int, nargs="*", default=[], help="the ids that are apps")
    for name, default in ("devices", 12), ("seconds", 80), ("cn0-dbhz", 15), ("seed", 1), ("port", 28000):
        parser.add_argument(f"--{name}", type=int, default=default)
    for name in "multicast", "faults", "record":
        parser.add_argument(f"--{name}", action="store_true")
    pilot = Pilot(parser.parse_args())
    pilot.prepare()
    cpu_ms = pilot.play()
    lines = {device: [line for run in runs for line in run] for device, runs in pilot.runs.items()}
    for name, are_apps in ("daemons", False), ("apps", True):
        if devices := [device for device in pilot.ids if (device in pilot.options.apps) == are_apps]:
            pilot.describe(name, devices, lines)
            if cpu_ms:
                print(f"  {statistics.mean(cpu_ms[device] for device in devices):.1f} ms of CPU a second")
    broken = pilot.broken_promises()
    print("\n".join(broken) or "Every promise held.")
    if pilot.options.record:
        pilot.replay()
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
