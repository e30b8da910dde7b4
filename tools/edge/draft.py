"""A scenario as tables of keys, with the draws that make and vary it."""

import copy
import json
import math
import random
from collections.abc import Sequence
from datetime import datetime, timedelta, timezone
from typing import Any, TypeVar

T = TypeVar("T")
Table = dict[str, Any]

SCALED_UNITS = ("_m", "_s", "_s2", "_us", "_ppm", "_hz")
# What the envelope, or else the scenario format, allows.
LARGEST = {"speed_m_s": 100, "position_m": 10_000, "jump_us": 2e6, "height_m": 1000, "db": 99,
           "time_s": 604_800, "clock_step_s": 604_800, "offset_hz": 1e6, "jump_ppm": 10}


class Draft(random.Random):
    """A scenario being drawn. It starts as a place and an hour, with no venue."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.several = self.chance(0.6)
        self.duration_s = 45
        self.on_samples = False
        self.against_solo = False
        systems = self.pick(["GEC", "GEC", "GEC", "GEC", "GE", "GC"]) if self.several else "G"
        self.top: Table = {"seed": seed, "start": self.date(), "systems": list(systems),
                           "elevation_mask_deg": self.pick([7, 7, 7, 0, 15, 25])}
        self.origin: Table = {"lat_deg": self.between(-90, 90), "lon_deg": self.between(-180, 180),
                              "height_m": self.pick([20, 20, -400, 2500, 5000])}
        self.link: Table = {"multicast": self.chance(0.25)}
        self.ranging: Table = {"timestamps": self.chance(0.75)}
        if self.chance(0.5):
            self.ranging |= {"sigma_m": 2, "blocked_excess_m": 15 if self.several else 8,
                             "blocked": self.pick([0.3, 0.6, 1])}
        self.assist: Table = {}
        self.clock: Table = {}
        self.venues: list[Table] = []
        self.events: list[Table] = []

    def chance(self, probability: float) -> bool:
        return self.random() < probability

    def pick(self, values: Sequence[T]) -> T:
        return self.choice(values)

    def between(self, low: float, high: float) -> float:
        return round(self.uniform(low, high), 2)

    def scale(self, low: float, high: float) -> float:
        """Even over the orders of magnitude."""
        return float(f"{math.exp(self.uniform(math.log(low), math.log(high))):.3g}")

    def signed(self, value: float) -> float:
        return value * self.pick([-1, 1])

    def date(self) -> datetime:
        return datetime(2020, 1, 1, tzinfo=timezone.utc) + timedelta(seconds=self.randrange(300_000_000))

    def echoes(self) -> Table:
        """The worst that is covered, the usual, or none: a clean channel makes for the tightest bound."""
        k_db, delay_m, excess_m = (self.pick([-20, -6]), 50, 10) if self.several else (0, 30, 4)
        values = self.pick([(k_db, delay_m, excess_m), (3, 15, 3), (30, 5, 0), (30, 5, excess_m)])
        return dict(zip(("rician_k_db", "echo_delay_m", "shared_excess_m"), values))

    def venue(self, devices: int, cn0_dbhz: float, **keys: object) -> None:
        venue: Table = {"name": f"v{len(self.venues)}", "devices": devices,
                        "cn0_dbhz": [cn0_dbhz, cn0_dbhz + self.pick([2, 5, 5, 15])],
                        "radius_m": self.pick([1, 8, 30, 60, 120]), "floors": self.pick([1, 1, 2, 2, 12]),
                        "walking": self.pick([0, 0.6, 1]), "churn_per_min": self.pick([0, 0, 0.1, 1])}
        self.venues.append(venue | self.echoes() | keys)

    def layout(self, devices: int, cn0_dbhz: float) -> None:
        """One hall, a hall with a room, a street above a platform, or a line of rooms."""
        shape = self.pick(["hall", "hall", "room", "below", "line"])
        if shape == "hall" or devices < 6:
            self.venue(devices, cn0_dbhz)
        elif shape == "line":
            step_m, bearing = self.scale(20, 200), self.uniform(0, math.tau)
            for index in range(3):
                self.venue(devices // 3, cn0_dbhz + self.pick([-8, 0, 0, 8]), radius_m=self.pick([1, 5, 15]),
                           east_m=round(index * step_m * math.sin(bearing)),
                           north_m=round(index * step_m * math.cos(bearing)))
        else:
            few = self.randint(1, devices // 4)
            self.venue(devices - few, cn0_dbhz)
            place: Table = {"north_m": self.scale(30, 280)}
            if shape == "below":
                place = {"height_m": self.signed(self.scale(15, 250))}
            self.venue(few, cn0_dbhz + self.pick([-25, -10, 0, 12]), radius_m=self.pick([1, 10]), **place)

    def instant(self) -> float:
        return self.pick([0, self.between(0, 8), self.between(12, 30), self.between(12, 30)])

    def event(self, kind: str, at_s: float | None = None, **keys: object) -> None:
        when: Table = {"at_s": self.instant() if at_s is None else round(at_s, 2),
                       "for_s": self.pick([self.scale(1, 20), self.duration_s])}
        self.events.append({"kind": kind} | when | keys)

    def varied(self, step: int) -> "Draft":
        """A copy with one to three things changed. It may leave the envelope, and then scores nothing."""
        other = Draft(0)
        vars(other).update(copy.deepcopy(vars(self)))
        other.seed(f"{self.top['seed']} {step}")
        for _ in range(other.randint(1, 3)):
            other.vary()
        return other

    def vary(self) -> None:
        venue = self.pick(self.venues)
        what = self.pick(["seed", "seed", "sky", "echoes", "power", "ranging", "people", *["number"] * 6])
        if what == "seed":
            self.top["seed"] = self.randrange(1 << 30)
        elif what == "sky":
            self.top["start"] = self.date()
        elif what == "echoes":
            echoes = self.echoes()
            for each in self.pick([self.venues, [venue]]):
                each |= echoes
        elif what == "power":
            step_db = self.pick([-6, -3, 3, 6])
            venue["cn0_dbhz"] = [min(60, max(-20, end + step_db)) for end in venue["cn0_dbhz"]]
        elif what == "ranging":
            self.ranging |= self.pick([{"timestamps": not self.ranging["timestamps"]},
                                       {"sigma_m": self.pick([0.1, 2])}, {"blocked": self.pick([0, 1])}])
        elif what == "people":
            venue |= self.pick([{"walking": self.pick([0, 1])},
                                {"devices": max(1, venue["devices"] + self.pick([-2, -1, 1, 2]))}])
        else:
            table = self.pick([*self.events, *self.events, venue])
            key = self.pick([key for key in table if key.endswith(SCALED_UNITS) or key == "db"])
            if key == "at_s":
                table[key] = max(0, round(table[key] + self.gauss(0, self.pick([0.2, 2])), 2))
            elif key not in ("echo_delay_m", "shared_excess_m"):
                scaled = table[key] * math.exp(self.gauss(0, self.pick([0.1, 0.4])))
                if abs(scaled) <= LARGEST.get(key, math.inf):
                    table[key] = float(f"{scaled:.4g}")

    def toml(self) -> str:
        def lines(table: Table) -> str:
            return "".join(f"{key} = {v.isoformat() if isinstance(v, datetime) else json.dumps(v)}\n"
                           for key, v in table.items())

        tables = [("[origin]", self.origin), ("[link]", self.link), ("[ranging]", self.ranging),
                  ("[assist]", self.assist), ("[clock]", self.clock),
                  *(("[[venue]]", venue) for venue in self.venues),
                  *(("[[event]]", event) for event in self.events)]
        head = lines(self.top | {"duration_s": self.duration_s})
        return head + "".join(f"{title}\n{lines(table)}" for title, table in tables if table)
