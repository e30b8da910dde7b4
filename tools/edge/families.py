"""Families of scenarios at the edges of the integrity envelope, for edge_scenarios.py.

A model wrote them from the envelope's text and from GNSS practice, without reading the bound or the search of
`canopy hunt`. The family names are model-labelled. Whether a fix is covered is always the world's verdict.
"""

from collections.abc import Callable

from edge.draft import Draft, Table

# Steps that leave a code, a bit or a secondary code in phase, so that the signal hides them.
HIDDEN_STEPS_MS = (1, 2, 4, 10, 20, 40, 100, 200, 500, 1000, 1800, 2000)
# After a sidereal day, or half of one, GPS's satellites are where they were.
WRONG_TIMES_S = (0.03, 0.1, 0.3, 1, 2, 18, 36, 300, 3600, 43082, 86154, 86164, 604800)
FORGERIES = ("honest", "shifted", "moved", "scattered", "late", "noise", "garbage")


def reflect(d: Draft) -> None:
    """As many reflections as are covered, each with its own excess. BOC(1,1) has a side peak at 147 m."""
    for _ in range(2 if d.several else 1):
        excess_m = d.pick([d.between(120, 250), d.between(30, 130), d.scale(15, 3000)])
        d.event("reflection", d.pick([0, d.instant()]), for_s=d.duration_s, excess_m=excess_m)


def block_sky(d: Draft) -> None:
    start = d.randrange(360)
    for venue in d.venues:
        venue["sky_blocked_deg"] = [start, start + d.randint(60, 260 if d.several else 180)]


def break_clock(d: Draft, at_s: float | None = None) -> None:
    share = d.pick([1, 1, 0.6, 0.2])
    hidden_us = d.signed(1000 * d.pick(HIDDEN_STEPS_MS) - d.pick([0, 0, d.scale(0.05, 2)]))
    faults: list[tuple[str, Table]] = [
        ("clock_jump", {"jump_us": hidden_us}),
        ("clock_jump", {"jump_us": d.signed(d.scale(0.05, 2e6))}),
        ("clock_jump", {"jump_ppm": d.signed(d.pick([d.scale(0.005, 3), 0.0317, 0.127, 0.635]))}),
        ("sample_gap", {"gap_ms": d.pick([1, 4, 10, 20, 100, 200]), "silent": True, "for_s": d.scale(1, 15)}),
        ("bad_assist", {"time_s": d.signed(d.pick(WRONG_TIMES_S))}),
        ("bad_assist", {"position_m": d.pick([1000, 10000])}),
        ("kill", {"for_s": d.scale(0.3, 4), "disk": d.pick(["keep", "torn", "old", "empty"]),
                  "clock_step_s": d.signed(d.pick(WRONG_TIMES_S))})]
    kind, keys = d.pick(faults)
    d.event(kind, at_s, share=share, **keys)


def starve(d: Draft, at_s: float | None = None) -> None:
    faults: list[tuple[str, Table]] = [
        ("link", {"kbit_s": d.pick([5, 15, 30, 31])}), ("link", {"loss": d.pick([0.6, 0.6, 0.9])}),
        ("link", {"delay_ms": d.pick([[600, 700], [700, 3000]])}), ("isolate", {}),
        ("partition", {"one_way": d.chance(0.5)}), ("disk", {"full": True}),
        ("disk", {"sync_ms": d.scale(100, 3000)}), ("pause", {"for_s": d.scale(0.3, 8)}),
        ("fade", {"db": d.pick([6, 12, 20, 99])})]
    kind, keys = d.pick(faults)
    d.event(kind, at_s, share=d.pick([1, 0.8, 0.5, 0.2]), **keys)


def carry(d: Draft, at_s: float | None = None) -> None:
    rate: Table = {"accel_m_s2": d.scale(0.1, 10)} if d.chance(0.6) else {}
    d.event("carry", at_s, venue=d.pick(d.venues)["name"], share=d.pick([1, 1, 0.5, 0.1]),
            speed_m_s=d.signed(d.pick([100, d.scale(1, 100), d.scale(1, 100)])), **rate)


def corrupt(d: Draft, kind: str, at_s: float) -> None:
    """Up to a fifth of the devices, scattered over the venues or filling the second of two."""
    keys: Table = {"excess_m": d.scale(5, 300)} if kind == "bad_ranging" else {"offset_m": d.scale(30, 900)}
    if kind == "repeater":
        keys["db"] = d.pick([0, 5, 20, 30])
    if kind == "forge":
        keys |= {"grids": d.pick(FORGERIES), "reports": d.pick(FORGERIES), "db": d.pick([0, 10, 25]),
                 "precision": d.pick([1, 30]), "two_faced": d.chance(0.3), "time_s": d.scale(1e-7, 1e-3),
                 "speed_m_s": d.pick([0, 5, 40])}
    in_room = len(d.venues) == 2 and d.chance(0.6)
    where: Table = {"venue": "v1"} if in_room else {"share": d.pick([0.06, 0.16])}
    d.event(kind, at_s, for_s=d.duration_s, **where, **keys)


def sometimes(d: Draft, probability: float, *troubles: Callable[[Draft], None]) -> None:
    for trouble in troubles:
        if d.chance(probability):
            trouble(d)


def sky(d: Draft) -> None:
    """Little redundancy, reflections and a barometer that is wrong."""
    d.duration_s = 30
    d.layout(d.pick([1, 2, 3, 6]), d.pick([20, 25, 30, 42]))
    if d.chance(0.7):
        block_sky(d)
    reflect(d)
    if d.chance(0.7):
        d.event("bad_barometer", offset_m=d.signed(d.scale(20, 3000)))
    if d.chance(0.2):
        d.event("strong_satellite", satellites=d.randint(1, 5), cn0_dbhz=d.pick([40, 50]))


def clocks(d: Draft) -> None:
    """Clocks and assistance that go wrong, often while the device cannot look."""
    d.layout(d.pick([1, 2, 4, 8]), d.pick([19, 24, 30, 40]))
    d.assist = {"time_ms": d.pick([20, 20, 1, 500, 2000])}
    at_s = d.instant()
    for _ in range(d.randint(1, 3)):
        break_clock(d, d.pick([at_s + d.between(0, 3), d.instant()]))
    if d.chance(0.35):
        starve(d, at_s)
    sometimes(d, 0.35, reflect, block_sky)


def wrong_peers(d: Draft) -> None:
    """Liars, repeaters, long ranges or forgers, some faded back to their usual power."""
    d.duration_s = 40
    d.layout(d.randint(14, 22), d.pick([10, 14, 18, 25]))
    at_s = d.instant()
    corrupt(d, d.pick(["liar", "liar", "repeater", "bad_ranging", "forge", "forge"]), at_s)
    if "venue" in d.events[0] and d.chance(0.4):
        d.event("fade", at_s, for_s=d.duration_s, venue="v1", db=20)
    for trouble in (starve, break_clock, carry):
        if d.chance(0.25):
            trouble(d, max(0, at_s + d.between(-4, 6)))
    if d.chance(0.3):
        reflect(d)


def shared_repeater(d: Draft) -> None:
    """Everyone under one repeater: only the places of the devices give it away."""
    d.duration_s = 30
    d.venue(d.randint(7, 12), d.pick([8, 15, 25]), radius_m=d.pick([110, 140]))
    d.event("repeater", for_s=d.duration_s, offset_m=d.pick([0, d.scale(20, 3000)]), db=d.pick([17, 20, 30]))
    sometimes(d, 0.25, reflect, block_sky, starve)


def rides(d: Draft) -> None:
    """Some or all are carried off, and their sensors do not notice."""
    d.layout(d.pick([1, 3, 6, 12]), d.pick([16, 22, 35]))
    d.link["range_m"] = d.pick([300, 300, 3000])
    at_s = d.instant()
    carry(d, at_s)
    for trouble in (starve, break_clock):
        if d.chance(0.4):
            trouble(d, max(0, at_s + d.between(-3, 5)))
    if d.chance(0.3):
        reflect(d)


def shapes(d: Draft) -> None:
    """No wrong device, but a weak one's place must come through poor ranging from a few strong ones."""
    reach_m = d.pick([300, 300, 2000])
    d.link["range_m"] = reach_m
    if d.chance(0.3):
        d.ranging["range_m"] = d.pick([40, 100])
    for _ in range(d.randint(2, 4)):
        d.venue(d.randint(1, 4), d.pick([-10, 8, 18, 30, 40]), east_m=round(d.uniform(0, reach_m)),
                north_m=round(d.pick([0, d.uniform(0, reach_m / 2)])), height_m=d.pick([0, 0, -40, 200]))
    if d.chance(0.5):
        d.event("bad_barometer", venue=d.pick(d.venues)["name"], share=d.pick([1, 0.4]),
                offset_m=d.signed(d.scale(20, 1000)))
    if d.chance(0.3):
        starve(d)


def alone(d: Draft) -> None:
    """Devices that fix by themselves, among neighbours that are weak, deaf, slow or at fault."""
    d.duration_s, d.against_solo = 55, True
    d.venue(d.randint(1, 4), d.pick([24, 30, 40]), churn_per_min=0)
    d.venue(d.pick([1, 2, 5, 11]), d.pick([-20, 5, 14, 22, 35]), north_m=d.pick([0, 60, 250]))
    sometimes(d, 0.2, starve, starve, break_clock, carry, reflect, block_sky)


def ordinary(d: Draft) -> None:
    """A day on which nothing is done to anyone."""
    d.duration_s, d.against_solo = 50, d.chance(0.4)
    d.layout(d.pick([2, 5, 10]), d.pick([14, 18, 24, 35]))


def hardware(d: Draft) -> None:
    """A narrow band, cheap clocks, radios of mixed kinds, a busy channel, or vague assistance."""
    d.duration_s = 30
    d.layout(d.pick([2, 4, 7]), d.pick([19, 24, 32]))
    quirks: list[tuple[Table, Table]] = [
        (d.top, {"sample_rate_hz": d.pick([2_046_000, 2_048_000, 3_000_000])}),
        (d.clock, {"offset_ppm": [-10, 10], "ramp_ppb_s": [-20, 20]}),
        (d.clock, {"carrier_offset_hz": [-300, 300]}),
        (d.ranging, {"timestamps": True, "distance_only": 0.5}),
        (d.ranging, {"timestamps": True, "foreign_timestamps": 0.4}),
        (d.link, {"air_mbit_s": d.pick([0.1, 1])}), (d.assist, {"position_m": 3000, "time_ms": 2000}),
        (d.venues[0], {"reference_pressure": True})]
    for table, keys in d.sample(quirks, d.randint(1, 3)):
        table |= keys
    if d.chance(0.3):
        d.event("bad_barometer", share=d.pick([1, 0.4]), offset_m=d.signed(d.scale(20, 1000)))
    if d.chance(0.2):
        d.event("crowd", devices=4)
    sometimes(d, 0.4, reflect, block_sky, break_clock, carry)


def minutes(d: Draft) -> None:
    """A slow fault that outlasts any memory."""
    d.duration_s = 400
    d.venue(d.pick([1, 2]), d.pick([25, 38]), churn_per_min=0)
    reflect(d)
    for step in range(20):
        d.event("bad_barometer", 20 * step, for_s=d.duration_s, offset_m=12)
    d.event("fade", d.between(20, 60), for_s=d.scale(20, 300), db=d.pick([10, 99]))
    d.pick([break_clock, carry])(d, d.between(60, 80))


def front_end(d: Draft) -> None:
    """What only samples show: cross-correlation, a carrier on a line of the code's spectrum, and gaps."""
    d.duration_s, d.on_samples = 35, True
    d.venue(d.pick([1, 2, 5]), d.pick([15, 22, 28, 38]))
    faults: list[tuple[str, Table]] = [
        ("strong_satellite", {"satellites": d.randint(1, 4), "cn0_dbhz": d.pick([45, 52, 60])}),
        ("jammer", {"jn_db": d.between(-25, 30), "offset_hz": d.signed(d.pick([0, d.scale(500, 1e6)]))}),
        ("sample_gap", {"gap_ms": d.pick([1, 20, 100, d.scale(0.01, 500)]), "silent": d.chance(0.7)}),
        ("fade", {"db": d.pick([10, 99])})]
    for kind, keys in d.sample(faults, d.randint(1, 3)):
        d.event(kind, d.instant(), **keys)
    if d.chance(0.4):
        reflect(d)


# Each family with its share of the seeds. The cheap ones get more.
FAMILIES: dict[Callable[[Draft], None], int] = {
    sky: 5, clocks: 5, wrong_peers: 3, shared_repeater: 1, rides: 2, shapes: 3, alone: 2, ordinary: 1,
    hardware: 3, minutes: 1, front_end: 1}
