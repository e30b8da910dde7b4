#!/usr/bin/env python3
"""Starts real daemons on one bridge, each in its own network namespace, and times how they find each other.

Their radios fall silent after 10 ms, so they use little CPU. Nothing leaves the namespaces, which end with
this program. It exits with 1 unless, at the end, every daemon takes messages from 90% of the others, or
from --least-heard of them.
"""

import argparse
import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median
from typing import Any

RATE = 2_048_000
# GPS time reaches the quarter hour 17 s later, and all devices' groups then change their addresses.
START = "2024-03-01T08:14:25Z"


def ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def prepare(programs: Path, devices: int) -> None:
    """Writes the keys, the ephemerides and a short recording."""
    Path("sky.toml").write_text(f"start = {START}\nsystems = ['G']\n[[venue]]\ndevices = 1\n")
    Path("no-sensors").touch()
    for words in (["generate", "sky.toml", "--out", "sky", "--seconds", "0.5", "--rate", str(RATE)],
                  ["keys", "certify", "keys", f"1-{devices}"]):
        subprocess.run([str(programs / "canopy"), *words], stdout=subprocess.DEVNULL, check=True)


def make_bridge(devices: range, floods: bool) -> None:
    """With a querier it forwards a multicast only to the ports that have joined, as a managed switch does.

    That goes for the hosts' membership reports too. Linux would flood those, and 200 hosts' reports to 200
    ports take more than four cores.
    """
    ip("link add name ap type bridge mcast_igmp_version 3 mcast_mld_version 2",
       "link set dev ap up type bridge mcast_query_response_interval 100",
       "address add fe80::1/64 dev ap nodad")
    for device in devices:
        ip(f"link set dev port{device} master ap addrgenmode none",
           f"link set dev port{device} up type bridge_slave mcast_flood {'on' if floods else 'off'}")
    time.sleep(2)  # for the carriers
    ip(f"link set dev ap type bridge {'mcast_snooping 0' if floods else 'mcast_querier 1'}")


def start_daemon(programs: Path, device: int, ipv6: bool, start_at: float) -> "subprocess.Popen[bytes]":
    address = f"fe80::1:{device:x}/64 nodad" if ipv6 else f"198.18.{device // 250}.{device % 250 + 1}/16"
    steps = [f"ip link add name wlan0 type veth peer name port{device} netns {os.getpid()}",
             "ip link set dev wlan0 addrgenmode none", f"ip address add {address} dev wlan0",
             "ip link set dev wlan0 up", "ip link set dev lo up", 'exec "$0" "$@"']
    options = f"""--id {device} --data data{device} --key keys/devices/{device}.key --members keys/members
        --udp {'[::]' if ipv6 else '0.0.0.0'}:4710 --multicast wlan0 --metrics ./status{device} --quiet
        --systems G --navigation sky.rnx --position 47.6,-122.34,20 --sensors no-sensors
        --samples - --format ci8 --rate {RATE} --time {START} --time-limit-s 0.5 --start-at {start_at}"""
    words = ["unshare", "--net", "sh", "-c", " && ".join(steps), str(programs / "canopyd"), *options.split()]
    return subprocess.Popen(words, stdin=subprocess.PIPE)


def status_of(device: int) -> dict[str, Any]:
    """Empty while the daemon does not answer."""
    with socket.socket(socket.AF_UNIX) as port, contextlib.suppress(OSError, ValueError):
        port.settimeout(5)
        port.connect(f"status{device}")
        port.sendall(b"GET /status HTTP/1.0\r\n\r\n")
        return dict(json.loads(port.makefile("rb").read().partition(b"\r\n\r\n")[2]))
    return {}


def cpu_ms(pids: list[int]) -> float:
    """The mean of these processes so far."""
    ticks = sum(int(word) for pid in pids for word in Path(f"/proc/{pid}/stat").read_text().split()[13:15])
    return 1000 * ticks / os.sysconf("SC_CLK_TCK") / len(pids)


def watch(pids: list[int], seconds: float, least_heard: float) -> bool:
    """Prints a line every 4 s. True if in the last every daemon heard enough, and no datagram went wrong."""
    print("   s  neighbours: least median  messages a second: least median  unsent unauthentic  CPU ms/s")
    start = time.monotonic()
    before, cpu_before = [(start, 0)] * len(pids), cpu_ms(pids)
    is_found = False
    while time.monotonic() - start < seconds:
        time.sleep(4 - (time.monotonic() - start) % 4)
        with ThreadPoolExecutor(len(pids)) as pool:
            answers = list(pool.map(lambda k: (status_of(k + 1), time.monotonic()), range(len(pids))))
        after, cpu = [(at, status.get("accepted_total", 0)) for status, at in answers], cpu_ms(pids)
        heard = [(count - old_count) / (at - then) for (then, old_count), (at, count) in zip(before, after)]
        keys = ("neighbours", "send_errors_total", "unauthentic_total")
        neighbours, unsent, unauthentic = ([status.get(key, 0) for status, _ in answers] for key in keys)
        print(f"{time.monotonic() - start:4.0f} {min(neighbours):18} {median(neighbours):6.0f} "
              f"{min(heard):25.0f} {median(heard):6.0f} {sum(unsent):7} {sum(unauthentic):11} "
              f"{(cpu - cpu_before) / (after[-1][0] - before[-1][0]):9.1f}", flush=True)
        is_found = min(heard) >= least_heard and sum(unsent) + sum(unauthentic) == 0
        before, cpu_before = after, cpu
    return is_found


def run(arguments: argparse.Namespace) -> bool:
    ids = range(1, arguments.devices + 1)
    prepare(arguments.bin, len(ids))
    start_at = time.time() + 6 + len(ids) / 25
    with contextlib.ExitStack() as stack:
        daemons = []
        for device in ids:
            # Their clocks spread over a second. Otherwise all would want the few cores at the same instant.
            own_at = start_at + device / len(ids) - 0.5
            daemons.append(stack.enter_context(start_daemon(arguments.bin, device, arguments.ipv6, own_at)))
            stack.callback(daemons[-1].kill)
        while sum(name.startswith("port") for _, name in socket.if_nameindex()) < len(ids):
            if any(daemon.poll() is not None for daemon in daemons):
                raise SystemExit("a daemon did not start")
            time.sleep(0.1)
        make_bridge(ids, arguments.flood)
        samples = Path("sky.sigmf-data").read_bytes()[:RATE // 50]
        for daemon in daemons:
            assert daemon.stdin
            daemon.stdin.write(samples)
            daemon.stdin.flush()
        time.sleep(max(start_at - time.time(), 0))
        least_heard = min(0.9 * (len(ids) - 1), arguments.least_heard)
        is_found = watch([daemon.pid for daemon in daemons], arguments.seconds, least_heard)
    return is_found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("devices", type=int)
    parser.add_argument("--ipv6", action="store_true")
    parser.add_argument("--flood", action="store_true", help="multicasts go to every port, as on Wi-Fi")
    parser.add_argument("--seconds", type=float, default=24)
    parser.add_argument("--least-heard", type=float, default=60, help="default: half of a link's places")
    parser.add_argument("--bin", type=lambda text: Path(text).resolve(), default="build/bin")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not 2 <= arguments.devices <= 1000:
        parser.error("a bridge takes 2 to 1000 devices")
    if not arguments.inside:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv, "--inside"])
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        raise SystemExit(0 if run(arguments) else 1)


if __name__ == "__main__":
    main()
