#!/usr/bin/env python3
"""Runs a cut of scenarios/metro.toml in real time as several machines on loopback, and fails three of them.

While a train arrives at the interchange, machine 1 is killed and restarted, machine 2 is frozen, and
machine 3 comes back without its folder. Other options go to `canopy run`. It prints the merged check, and
exits as that does.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

SCENARIO = Path(__file__).resolve().parents[3] / "scenarios/metro.toml"
KILLED, FROZEN, EMPTIED = 1, 2, 3
# The train's signal is back at 104 s.
FAULT_AT_S, FAULT_FOR_S = 102, 6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("canopy")
    parser.add_argument("out", type=Path, help="a new folder, which gets one folder for each machine")
    parser.add_argument("--machines", type=int, default=8, choices=range(4, 65), metavar="4..64")
    parser.add_argument("--scale", default="0.001")
    parser.add_argument("--interchange", type=int, default=200, help="its devices")
    parser.add_argument("--port", type=int, default=4720, help="the first machine's")
    parser.add_argument("--lead", type=float, default=40, help="seconds for making the used devices' folders")
    arguments, options = parser.parse_known_args()
    arguments.out.mkdir(parents=True)
    folders = [arguments.out / str(index) for index in range(arguments.machines)]
    hosts = ",".join(f"127.0.0.1:{arguments.port + index}" for index in range(arguments.machines))
    jobs = max(1, len(os.sched_getaffinity(0)) // arguments.machines)
    start = time.time() + arguments.lead

    def launch(index: int) -> "subprocess.Popen[bytes]":
        with folders[index].with_suffix(".log").open("a") as log:
            return subprocess.Popen(
                [arguments.canopy, "run", SCENARIO, "--scale", arguments.scale, "--jobs", str(jobs),
                 "--set", f"venue.interchange.devices={arguments.interchange}", "--out", folders[index],
                 "--hosts", hosts, "--host-index", str(index), "--start-at", str(start), "--quiet", *options],
                stdout=log, stderr=log)

    machines = [launch(index) for index in range(arguments.machines)]
    try:
        while time.time() < start + FAULT_AT_S:
            if any(machine.poll() is not None for machine in machines):
                sys.exit(f"a machine ended early: see the logs in {arguments.out}")
            time.sleep(0.1)
        machines[FROZEN].send_signal(signal.SIGSTOP)
        for index in (KILLED, EMPTIED):
            machines[index].kill()
            machines[index].wait()
        time.sleep(FAULT_FOR_S / 2)
        shutil.rmtree(folders[EMPTIED])
        time.sleep(max(0, start + FAULT_AT_S + FAULT_FOR_S - time.time()))
        machines[FROZEN].send_signal(signal.SIGCONT)
        for index in (KILLED, EMPTIED):
            machines[index] = launch(index)
        for machine in machines:
            machine.wait()
    finally:
        for machine in machines:
            machine.kill()
    sys.exit(subprocess.call([arguments.canopy, "check", *(folder / "summary.json.gz" for folder in folders),
                              "--fault", f"{FAULT_AT_S}:{FAULT_FOR_S}", "--hindered", str(FROZEN),
                              "--emptied", str(EMPTIED)]))


if __name__ == "__main__":
    main()
