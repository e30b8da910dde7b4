"""Reads a run's folder. Devices' logs are read through `canopy log`."""
import json
import math
import subprocess
from collections import defaultdict
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import UTC, datetime
from functools import cached_property
from pathlib import Path
from typing import Any

from .segments import read_segments, read_writers

Json = dict[str, Any]
DEADLINE_S = 1.25  # from the start of a window
GPS_MINUS_UTC_S = 18  # since 2017
WORKERS = 4


@dataclass
class Traffic:
    """One device's audit records, by grid id. Each is true seconds into the run, and half a hash."""
    synced: dict[str, list[tuple[float, str]]] = field(default_factory=lambda: defaultdict(list))
    sent: dict[str, list[tuple[float, str]]] = field(default_factory=lambda: defaultdict(list))
    delivered: dict[str, list[tuple[float, str]]] = field(default_factory=lambda: defaultdict(list))


@dataclass
class Run:
    folder: Path
    manifest: Json
    outputs: dict[str, list[Json]]
    truth: dict[str, dict[int, Json]]
    logs: dict[str, list[list[Json]]]  # for each device: its folder and each archive
    traffic: dict[str, Traffic]
    writers: dict[str, str]  # by grid id, a name for the process that logged it
    segments: dict[str, str]  # and one for the segment that holds it

    def second(self, epoch: int) -> int:
        """When the epoch's window starts, in seconds into the run."""
        return epoch - int(self.manifest["start_epoch"])

    def arrival_s(self, line: Json) -> float:
        return self.second(line["epoch"]) + 1 + float(line["latency_ms"]) / 1000

    def events(self, *kinds: str) -> list[Json]:
        """The scenario's events of these kinds, each with the devices that it drew."""
        pairs = zip(self.manifest["scenario"].get("event", []), self.manifest["events"], strict=True)
        # A device that was there for less than an epoch has left no record.
        return [asked | drawn | {"devices": [device for device in drawn["devices"] if device in self.outputs]}
                for asked, drawn in pairs if drawn["kind"] in kinds]

    @property
    def by_hand(self) -> bool:
        """Whether bench/host/field made the run."""
        return "by_hand" in self.manifest.get("machine", {})

    def forgeries(self) -> list[Json]:
        """Those that alter messages. By hand, one that cheats with bulletins does nothing else."""
        return [event for event in self.events("forge")
                if not event.get("only_bulletins") and (not self.by_hand or event["bulletins"] == "honest")]

    def all_fixes(self) -> list[Json]:
        return [fix for lines in self.outputs.values() for fix in fixes(lines)]

    @cached_property
    def guests(self) -> set[str]:
        return {device for device, truth in self.truth.items()
                if any("guest" in true for true in truth.values())}

    def misled_in_time(self) -> set[str]:
        """The devices whose assistance gave a wrong time."""
        return {device for event in self.events("bad_assist") if event.get("time_s")
                for device in event["devices"]}

    @cached_property
    def all_sound_until_s(self) -> float:
        """When an event first makes a device's signal, ranges or messages wrong."""
        events = self.events("liar", "repeater", "bad_ranging") + self.forgeries()
        return min((float(event["at_s"]) for event in events), default=math.inf)

    @cached_property
    def forged_s(self) -> dict[str, list[tuple[float, float]]]:
        """When each forger's datagrams were altered."""
        spans = defaultdict(list)
        for event in self.forgeries():
            for device in event["devices"]:
                spans[device].append((event["at_s"], event["at_s"] + event["for_s"]))
        return dict(spans)

    def may_be_forged(self, grid: str) -> bool:
        second = self.second(epoch_of(grid))
        spans_s = self.forged_s.get(sender_of(grid), [])
        return any(from_s - DEADLINE_S <= second <= to_s for from_s, to_s in spans_s)

    def lines_within(self, device: str, from_s: float, to_s: float) -> list[Json]:
        """The lines whose window and deadline lie wholly between these times."""
        return [line for line in self.outputs.get(device, [])
                if from_s <= self.second(line["epoch"]) <= to_s - DEADLINE_S]


def gps_second(utc: datetime) -> int:
    return round((utc - datetime(1980, 1, 6, tzinfo=UTC)).total_seconds()) + GPS_MINUS_UTC_S


def fixes(lines: list[Json]) -> list[Json]:
    return [line for line in lines if line["status"] == "fix"]


def sender_of(grid: str) -> str:
    return grid.split("/")[0]


def epoch_of(grid: str) -> int:
    return int(grid.split("/")[1])


def parse_lines(text: str) -> list[Json]:
    return [json.loads(line) for line in text.splitlines()]


def copies_of_log(folder: Path, device: str) -> list[Path]:
    return [folder / "devices" / device, *sorted((folder / "archive" / device).glob("*"))]


def read_logs(canopy: Path, folder: Path, device: str, has_rotted: bool) -> list[list[Json]]:
    texts = [subprocess.check_output([canopy, "log", copy], text=True, stderr=subprocess.DEVNULL)
             for copy in copies_of_log(folder, device) if copy.is_dir()]
    # A log that has lost all its headers has `?` for its device's id. Only `rot` may do that.
    return [parse_lines(text.replace('"?/', f'"{device}/') if has_rotted else text) for text in texts]


def read_traffic(path: Path) -> Traffic:
    traffic = Traffic()
    tables = {"synced": traffic.synced, "sent": traffic.sent, "delivered": traffic.delivered}
    for row in path.read_text().splitlines() if path.exists() else []:
        time_s, kind, _, grid, half_hash = row.split(",")
        tables[kind][grid].append((float(time_s), half_hash))
    return traffic


def read_run(canopy: Path, folder: Path, rotted: Collection[str] = ()) -> Run:
    manifest = json.loads((folder / "run.json").read_text())
    if not manifest["options"]["audit"] or manifest["hosts"]:
        raise ValueError(f"{folder} is not a run on one machine with --audit")
    outputs, truth = ({path.stem: parse_lines(path.read_text()) for path in (folder / name).glob("*.jsonl")}
                      for name in ("outputs", "truth"))
    devices = sorted(outputs.keys() | truth.keys(), key=int)
    with ThreadPoolExecutor(WORKERS) as pool:
        copies = pool.map(lambda device: read_logs(canopy, folder, device, device in rotted), devices)
        logs = dict(zip(devices, copies))
    return Run(folder, manifest,
               {device: outputs.get(device, []) for device in devices},
               {device: {line["epoch"]: line for line in truth.get(device, [])} for device in devices},
               logs, {device: read_traffic(folder / "audit" / f"{device}.csv") for device in devices},
               {name: writer for device in devices
                for name, writer in read_writers(device, copies_of_log(folder, device)).items()},
               {name: segment for device in devices
                for name, segment in read_segments(device, copies_of_log(folder, device)).items()})
