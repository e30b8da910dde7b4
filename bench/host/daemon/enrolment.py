#!/usr/bin/env python3
"""Times `canopy keys enrol`, and weighs what a rider fetches and stores, in a network of a given size.

Usage: enrolment.py BUILD [MEMBERS [REVOKED]]. Pin it with taskset.
journal/system/enrolment.md has the results.
"""
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

TIMED = 10_000


def keys(build: Path, *words: object, text: str = "") -> str:
    command = [str(build / "bin/canopy"), "keys", *map(str, words)]
    return subprocess.run(command, input=text, text=True, check=True, stdout=subprocess.PIPE).stdout


class Service:
    def __init__(self, build: Path, folder: Path) -> None:
        self.process = subprocess.Popen([str(build / "bin/canopy"), "keys", "enrol", str(folder)], text=True,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1 << 20)

    def ask(self, lines: list[str]) -> tuple[list[int], str]:
        """The ids, and the last answer."""
        assert self.process.stdin and self.process.stdout
        requests = self.process.stdin

        def write() -> None:
            requests.writelines(lines)
            requests.flush()

        writer = threading.Thread(target=write, daemon=True)
        writer.start()
        ids = []
        for _ in lines:
            verdict, number, answer = self.process.stdout.readline().split(" ", 2)
            assert verdict == "ok", number + " " + answer
            ids.append(int(number))
        writer.join()
        return ids, answer

    def cpu_s(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def timed(self, name: str, lines: list[str], batch: int) -> None:
        began, cpu_s = time.monotonic(), self.cpu_s()
        for first in range(0, len(lines), batch):
            answer = self.ask(lines[first:first + batch])[1]
        rate, cpu_ms = len(lines) / (time.monotonic() - began), 1e3 * (self.cpu_s() - cpu_s) / len(lines)
        print(f"{name}: {rate:.0f} a second, {cpu_ms:.2f} ms of CPU and {len(answer)} bytes each")


def measure(build: Path, folder: Path, members: int, revoked: int) -> None:
    metro, key = folder / "metro", folder / "phone/key"
    keys(build, "certify", metro, "1-20")
    riders = f"100000-{100000 + members + 3 * TIMED}"
    keys(build, "delegate", metro, 9000, folder / "service", "--receivers", riders)
    service = Service(build, folder / "service")
    first_request = keys(build, "request", key)

    def renew() -> tuple[int, int]:
        ids, answer = service.ask(["ann receiver " + keys(build, "request", key)])
        keys(build, "accept", key, text=answer)
        return ids[0], len(answer)

    def revoke(ids: list[int]) -> None:
        began = time.monotonic()
        keys(build, "revoke", metro, *ids)
        print(f"revoking {len(ids)}: {time.monotonic() - began:.2f} s")
        (metro / "ledger").replace(folder / "service/ledger")
        os.link(folder / "service/ledger", metro / "ledger")

    own_id = renew()[0]
    # One key serves all accounts, since the service keeps nothing by key alone.
    request = keys(build, "request", key)
    ids = service.ask([f"{k} receiver {request}" for k in range(members - 1)])[0]
    assert len(set(ids)) == members - 1
    victims = random.Random(1).sample(ids, revoked + 1)
    revoke(victims[1:])
    renew()
    revoke(victims[:1])
    print(f"a renewal with one new revocation: {renew()[1]} bytes")

    request = keys(build, "request", key)
    service.timed("first enrolments", [f"new{k} receiver {first_request}" for k in range(TIMED)], TIMED)
    service.timed("one at a time", [f"one{k} receiver {first_request}" for k in range(TIMED // 5)], 1)
    service.timed("with the files in hand", [f"held{k} receiver {request}" for k in range(TIMED)], TIMED)
    peak = next(line for line in open(f"/proc/{service.process.pid}/status") if line.startswith("VmHWM"))
    service.process.communicate()
    began = time.monotonic()
    keys(build, "enrol", folder / "service")
    print(f"the service starts in {time.monotonic() - began:.1f} s, with {int(peak.split()[1]) >> 10} MB")

    # A daemon writes its copies before it finds that it has no radio.
    subprocess.run([str(build / "bin/canopyd"), "--id", str(own_id), "--key", str(key), "--data",
                    str(key.parent / "data"), "--frontend", str(folder / "none"), "--listen",
                    str(folder / "out")], stderr=subprocess.DEVNULL)
    sizes = {file: file.stat().st_size for file in key.parent.rglob("*")
             if file.is_file() and file.name.startswith(("key", "members", "ledger"))}
    spare = sum(size for file, size in sizes.items() if file.suffix == ".spare")
    print(f"a rider stores {sum(sizes.values()) - spare} bytes in {len(sizes)} files, and reserves {spare}")


if __name__ == "__main__":
    counts = [int(word) for word in sys.argv[2:]] + [1_000_000, 10_000][len(sys.argv) - 2:]
    with tempfile.TemporaryDirectory() as scratch:
        measure(Path(sys.argv[1]), Path(scratch), *counts)
