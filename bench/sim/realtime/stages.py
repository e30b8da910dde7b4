#!/usr/bin/env python3
"""Sorts a profile's symbols into the stages of a device's work, and gives the least that each could cost.

`stages.py BUILD` prints each symbol's stages, for machines that lack the build.
"""

import json
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

SCANS, CORRELATORS = "Scans and steering", "Filters, correlators, time"
SIGNATURES, GEOMETRY, INTEGRITY, FUSION = "Signatures", "Geometry", "Integrity", "Fusion"
LINK, ALLOCATION, KERNEL, REST = "Link", "Allocation", "Kernel and log", "libm, libc, main loop, output"
GENERATOR, RELAY = "Generator and recorder", "Relay"
ACTIVITIES = ("computing", "sending", "disk", "other kernel", "other programs")

# In milliseconds for each device-second of the metro's lines, by journal/system/where-the-time-goes.md.
ROOFLINE_MS = {SCANS: 0.6, CORRELATORS: 1.8, SIGNATURES: 0.16, GEOMETRY: 0.2, INTEGRITY: 0.17, FUSION: 0.12,
               LINK: 0.06, ALLOCATION: 0.0, KERNEL: 0.4, REST: 0.1, GENERATOR: 0.6, RELAY: 0.35}

STAGE_OF_MODULE = {"acquisition": SCANS, "steering": SCANS, "dsp": CORRELATORS, "correlation": CORRELATORS,
                   "timing": CORRELATORS, "relative_nav": GEOMETRY, "integrity": INTEGRITY, "fusion": FUSION,
                   "positioning": FUSION, "link": LINK, "sharing": LINK, "bulletin": LINK, "store": KERNEL}
ALLOCATORS = re.compile(r"malloc|^c?free$|_int_free|^_Z[nd][wal]|unlink_chunk")
NETWORK = re.compile(r"udp|tcp|^_*ip_|inet|skb|sock|net|fib_|^nf_|xmit|unix_|napi|csum")
DISK = re.compile(r"ext4|xfs|jbd2|blk|bio|fsync|writeback|filemap|buffer|fuse")


class Stages:
    def __init__(self, build: Path) -> None:
        """A function belongs to the module whose objects in `build` define it."""
        self.stages: dict[str, set[str]] = defaultdict(set)
        if build.is_file():
            self.stages = {symbol: set(stages) for symbol, stages in json.loads(build.read_text()).items()}
            return
        for module in build.glob("src/receiver/*/"):
            objects = sorted(module.glob("CMakeFiles/**/*.o"))
            if not objects:
                continue
            listing = subprocess.run(["nm", "-A", "--defined-only", *objects], capture_output=True, text=True,
                                     check=True).stdout
            for path, symbol in re.findall(r"^(.*):[0-9a-f]+ [TtWw] (\S+)$", listing, re.MULTILINE):
                is_scan = module.name == "dsp" and re.search("scan|fft|transform", Path(path).name)
                self.stages[symbol].add(SCANS if is_scan else STAGE_OF_MODULE.get(module.name, REST))

    def of_daemon(self, library: str, symbol: str) -> str:
        if is_kernel(library):
            return KERNEL
        if library.startswith(("libsodium", "libcrypto")):
            return SIGNATURES
        if ALLOCATORS.search(symbol) or "malloc" in library:
            return ALLOCATION
        stages = self.stages.get(symbol, set())
        # A template that several stages use belongs to none.
        return next(iter(stages)) if len(stages) == 1 else REST


def stage_of_world(thread: str) -> str:
    return RELAY if thread == "relay" else GENERATOR


def is_kernel(library: str) -> bool:
    return library.startswith("[kernel")


def activity_of(program: str, part: str, library: str, symbol: str) -> str:
    if program == "other":
        return "other programs"
    if part == "relay" or (is_kernel(library) and NETWORK.search(symbol)):
        return "sending"
    if not is_kernel(library):
        return "computing"
    return "disk" if DISK.search(symbol) else "other kernel"


if __name__ == "__main__":
    json.dump(Stages(Path(sys.argv[1])).stages, sys.stdout, default=sorted)
