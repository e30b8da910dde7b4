"""Watches a real run from outside: the kernel's accounts of its threads, and a profile by `perf`."""

import csv
import gzip
import os
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Iterator, Mapping

SAMPLES_PER_S = 499  # no divisor of the daemons' timetable
WORLD = "world"


def read(path: Path) -> str:
    """Empty if the process has ended."""
    try:
        return path.read_text()
    except OSError:
        return ""


def tasks_of(pid: int) -> list[Path]:
    try:
        return list(Path(f"/proc/{pid}/task").iterdir())
    except OSError:
        return []


class Probe:
    """Writes KEPT/cpu and KEPT/threads.csv.gz at each `sample`, and KEPT/profile.csv.gz at the end."""

    def __init__(self, runner: int, kept: Path, perf: str | None, profile: Path) -> None:
        self.runner, self.kept, self.perf, self.profile = runner, kept, perf, profile
        self.cores = sorted(os.sched_getaffinity(0))
        self.device_of = {runner: WORLD}
        self.last: dict[Path, tuple[int, int]] = {}
        self.rows: list[tuple[str, float, int, int, int]] = []
        self.recorder = None if perf is None else subprocess.Popen(
            [perf, "record", "--quiet", "--no-buildid", "-e", "cpu-clock", "-F", str(SAMPLES_PER_S),
             "-k", "monotonic", "-C", ",".join(map(str, self.cores)), "-o", profile])

    def sample(self) -> None:
        names = {f"cpu{core}" for core in self.cores}
        lines = [line.split() for line in read(Path("/proc/stat")).splitlines()]
        ticks = [sum(int(line[k]) for line in lines if line[0] in names) for k in range(1, 9)]
        with (self.kept / "cpu").open("a") as cpu:
            print(f"{time.time():.1f}", *ticks, file=cpu)
        now_s = time.monotonic()
        for pid in self.processes():
            main_us, wait_us, others_us = 0, 0, 0
            for task in tasks_of(pid):
                ran_us, waited_us = self.since_last(task)
                if task.name == str(pid):
                    main_us, wait_us = ran_us, waited_us
                else:
                    others_us += ran_us
            self.rows.append((self.device_of[pid], now_s, main_us, wait_us, others_us))

    def processes(self) -> Iterator[int]:
        yield self.runner
        for task in tasks_of(self.runner):
            for pid in map(int, read(task / "children").split()):
                words = [] if pid in self.device_of else read(Path(f"/proc/{pid}/cmdline")).split("\0")
                if "--id" in words:
                    self.device_of[pid] = words[words.index("--id") + 1]
                if pid in self.device_of:
                    yield pid

    def since_last(self, task: Path) -> tuple[int, int]:
        """The microseconds for which a thread ran, and for which it waited for a core."""
        before = self.last.get(task, (0, 0))
        words = read(task / "schedstat").split()
        now = self.last[task] = (int(words[0]) // 1000, int(words[1]) // 1000) if words else before
        return now[0] - before[0], now[1] - before[1]

    def stop(self) -> None:
        if self.recorder:
            self.recorder.send_signal(signal.SIGINT)
            self.recorder.wait()

    def keep(self, start_s: float, duration_s: float, phases: Mapping[tuple[str, int], str]) -> None:
        """`start_s` is on the monotonic clock, and `phases` is by device and second of the run."""
        with gzip.open(self.kept / "threads.csv.gz", "wt") as file:
            table = csv.writer(file)
            table.writerow(["device", "until_s", "main_us", "waited_us", "others_us"])
            table.writerows([device, f"{at_s - start_s:.2f}", *rest] for device, at_s, *rest in self.rows)
        if self.perf is None:
            return
        counts: Counter[tuple[str, str, str, str]] = Counter()
        for thread, pid, at_s, symbol, library in self.profiled(self.perf):
            if not 0 <= at_s - start_s < duration_s or thread == "swapper":
                continue
            device = self.device_of.get(pid)
            if device is None:
                counts["other", thread, "", ""] += 1
            elif device == WORLD:
                counts[WORLD, thread, library, symbol] += 1
            else:
                phase = phases.get((device, int(at_s - start_s)), "cold start")
                counts["canopyd", phase, library, symbol] += 1
        with gzip.open(self.kept / "profile.csv.gz", "wt") as file:
            table = csv.writer(file)
            table.writerow(["program", "part", "library", "symbol", "ms"])
            table.writerows([*key, round(1000 * count / SAMPLES_PER_S)] for key, count in counts.items())
        self.profile.unlink()

    def profiled(self, perf: str) -> Iterator[tuple[str, int, float, str, str]]:
        command = [perf, "script", "-i", str(self.profile), "--no-demangle", "-F", "comm,pid,time,ip,sym,dso"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, errors="replace") as script:
            for line in script.stdout or []:
                head, _, tail = line.partition(": ")
                thread, pid, at_s = head.strip().rsplit(None, 2)
                _, symbol, library = tail.split(None, 2)
                yield thread, int(pid), float(at_s), symbol, Path(library.strip("()\n")).name
