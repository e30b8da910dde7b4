"""Families in which a device's neighbourhood changes, or its own signal is moved while it stays covered.

Like families.py, a model wrote them from the envelope's text alone.
"""

from collections.abc import Callable

from edge.draft import Draft, Table
from edge.families import block_sky, break_clock, carry, corrupt, reflect, sometimes, starve

DISKS = ("keep", "torn", "old", "empty")
# The envelope's numbers.
SOUND_NEIGHBOURS = 10
JUMP_M = 400
RUNNING_BEFORE_JUMP_S = 10
WORST_WITNESS_LINKS: tuple[Table, ...] = (
    {"kbit_s": 30}, {"loss": 0.6}, {"delay_ms": [650, 700]},
    {"kbit_s": 40, "loss": 0.6, "delay_ms": [400, 600]})


def hall_and_room(d: Draft, hall_dbhz: float, room_dbhz: float) -> None:
    """The fewest sound devices (v0) that keep one or two wrong ones (v1) covered."""
    d.venue(SOUND_NEIGHBOURS + d.pick([0, 0, 1, 3]), hall_dbhz, churn_per_min=0,
            radius_m=d.pick([1, 8, 30, 80]))
    d.venue(d.pick([1, 2, 2]), room_dbhz, churn_per_min=0, radius_m=d.pick([1, 10]),
            north_m=d.pick([0, 30, d.scale(30, 200)]))


def move_room(d: Draft, at_s: float, offset_m: float) -> None:
    """Moves the signal of v1. A fade may take away the gain in power that would reveal the move."""
    for_s = d.pick([d.duration_s, d.duration_s, d.duration_s, d.between(2, 12)])
    if d.chance(0.5):
        d.event("repeater", at_s, for_s=for_s, venue="v1", offset_m=offset_m, db=d.pick([0, 0, 5, 20]))
        return
    d.event("liar", at_s, for_s=for_s, venue="v1", offset_m=offset_m)
    if d.chance(0.5):
        d.event("fade", at_s, for_s=for_s, venue="v1", db=d.pick([20, 20, 26]))


def disturb_room(d: Draft, at_s: float) -> None:
    """Takes away something that v1 could tell its place by."""
    faults: list[tuple[str, Table]] = [
        ("fade", {"venue": "v0", "db": d.pick([10, 99])}), ("disk", {"venue": "v0", "full": True}),
        ("link", {"venue": d.pick(["v0", "v1"])}
         | d.pick([{"kbit_s": 5}, {"loss": 0.95}, *WORST_WITNESS_LINKS])),
        ("fade", {"venue": "v1", "db": 99, "for_s": d.between(1, 8)}),
        ("pause", {"venue": "v1", "for_s": d.between(0.5, 6)}),
        ("kill", {"venue": "v1", "for_s": d.between(0.3, 4), "disk": d.pick(DISKS)}),
        ("bad_assist", {"venue": "v1", "position_m": d.pick([d.scale(100, 2000), 10000])}),
        ("bad_barometer", {"venue": "v1", "offset_m": d.signed(d.scale(20, 500))}),
        ("bad_ranging", {"venue": "v1", "excess_m": d.scale(10, 600)}),
        ("clock_jump", {"venue": "v1", "jump_us": d.signed(d.pick([d.scale(0.3, 5), 1000, 20000]))}),
        *[("carry", {"speed_m_s": d.signed(d.pick([100, d.scale(3, 100)]))})] * 2,
        ("carry", {"venue": "v1", "speed_m_s": d.signed(d.scale(2, 30))})]
    kind, keys = d.pick(faults)
    d.event(kind, max(0, at_s), **keys)


def witnessed(d: Draft) -> None:
    """Case (a): ten witnesses, barely, see a move of any size. They may then be lost."""
    d.duration_s = 32
    hall_and_room(d, d.pick([10, 11, 14, 22, 30]), d.pick([5, 15, 25, 35]))
    at_s = d.pick([0, d.between(0, 6), d.between(8, 16)])
    move_room(d, at_s, d.pick([d.scale(20, 400), d.scale(20, 400), d.scale(400, 5000)]))
    if d.chance(0.3):
        d.link |= d.pick(WORST_WITNESS_LINKS)
    for _ in range(d.randint(0, 3)):
        disturb_room(d, max(at_s, 4) + d.pick([d.between(0, 1.5), d.between(-3, 10)]))
    if d.chance(0.15):
        move_room(d, at_s + d.between(2, 10), d.scale(20, 2000))
    sometimes(d, 0.15, reflect, block_sky)


def jump(d: Draft) -> float:
    """Case (b): the neighbours may be deaf, so only the jump reveals the move. Returns its time."""
    hall_and_room(d, d.pick([-20, -20, 3, 12]), d.pick([15, 16, 20, 25, 35]))
    at_s = RUNNING_BEFORE_JUMP_S + d.pick([0.1, d.between(0, 5)])
    move_room(d, at_s, d.pick([JUMP_M + 15, d.scale(JUMP_M, 900), d.scale(900, 6000)]))
    return at_s


def jumped(d: Draft) -> None:
    """The signal jumps just far enough, while the device is blind, carried or misled."""
    d.duration_s = 32
    at_s = jump(d)
    for _ in range(d.randint(0, 3)):
        disturb_room(d, at_s + d.pick([0, d.between(-2, 2), d.between(0, 10)]))
    sometimes(d, 0.15, reflect, block_sky)


def restarts(d: Draft) -> None:
    """A restart with each kind of disk, before, across or after the jump."""
    d.duration_s = 36
    at_s, disk = jump(d), d.pick(DISKS)
    kill_s = at_s + d.pick([d.between(-1, 3), d.between(3, 4), d.between(3, 8)])
    if disk == "old":
        d.duration_s, kill_s = 52, kill_s + 20
    d.event("kill", kill_s, venue="v1", for_s=d.scale(0.2, 5), disk=disk,
            clock_step_s=d.pick([0, 0, d.signed(d.scale(1, 3600))]))
    if d.chance(0.25):
        d.event("disk", max(0, at_s + d.between(-8, 3)), venue="v1", sync_ms=d.scale(100, 3000))
    for _ in range(d.pick([0, 0, 1, 2])):
        disturb_room(d, kill_s + d.between(-3, 6))


def trains(d: Draft) -> None:
    """A carriage leaves a platform, passes it, or stops at it. One side may be too weak to fix alone."""
    d.duration_s = 36
    speed_m_s = d.pick([100, d.scale(2, 100), d.between(10, 40)])
    passes = d.chance(0.5)
    levels = d.sample([d.pick([-10, 8, 15, 20]), d.pick([18, 25, 38])], 2)
    d.venue(d.pick([1, 3, 5, 8]), levels[0])
    d.venue(d.pick([1, 2, 4, 6]), levels[1], radius_m=d.pick([2, 10, 40]), floors=1,
            north_m=d.pick([0, 10, 150]), east_m=-round(speed_m_s * d.between(10, 25)) if passes else 0)
    rate: Table = {"accel_m_s2": d.scale(0.3, 20)} if d.chance(0.5) and not passes else {}
    d.event("carry", 0 if passes else d.between(5, 22), venue="v1", speed_m_s=speed_m_s,
            for_s=d.pick([d.duration_s, d.between(3, 25)]), **rate)
    if d.chance(0.4):
        d.ranging["range_m"] = d.pick([15, 40, 100])
    sometimes(d, 0.2, starve, reflect, break_clock)


def cut_off(d: Draft) -> None:
    """The sound majority (v0) is cut off or late, and leaves a few sound devices (v2) with the wrong ones."""
    d.duration_s = 32
    d.venue(d.pick([8, 10, 13]), d.pick([12, 18, 25]), churn_per_min=0, radius_m=d.pick([8, 60]))
    d.venue(d.pick([2, 2, 3]), d.pick([12, 20, 30]), churn_per_min=0, radius_m=5, north_m=d.pick([0, 80]))
    d.venue(d.pick([1, 2, 3]), d.pick([-10, 12, 20]), churn_per_min=0, radius_m=10, east_m=d.pick([0, 80]))
    at_s = d.instant() / 2
    move_room(d, at_s, d.scale(40, 900))
    faults: list[tuple[str, Table]] = [
        ("partition", {"one_way": d.chance(0.5)}), ("partition", {}), ("isolate", {}), ("pause", {}),
        ("disk", {"full": True}), ("disk", {"sync_ms": 1500}), ("link", {"delay_ms": [900, 3000]}),
        ("link", {"loss": 0.9}), ("fade", {"db": 99})]
    kind, keys = d.pick(faults)
    d.event(kind, max(0, at_s + d.between(-5, 8)), venue="v0", share=d.pick([1, 1, 0.8]), **keys)


def busy_channel(d: Draft) -> None:
    """So little airtime that a device hears few of its neighbours, some of which are wrong."""
    d.duration_s = 30
    hall_and_room(d, d.pick([12, 18, 26]), d.pick([12, 20, 30]))
    d.link["air_mbit_s"] = d.scale(0.1, 3)
    move_room(d, d.instant() / 2, d.scale(40, 1500))
    if d.chance(0.3):
        d.event("crowd", venue="v0", devices=d.pick([3, 8]))
    sometimes(d, 0.2, starve, carry)


def short_ranging(d: Draft) -> None:
    """Ranging reaches few of the peers, so the layout is in pieces or hangs by one range."""
    d.duration_s = 36
    wrong = d.chance(0.3)
    d.layout(13 if wrong else d.pick([3, 5, 8]), d.pick([14, 19, 28]))
    d.ranging["range_m"] = round(max(5, d.venues[0]["radius_m"] * d.between(0.3, 1.2)))
    if wrong:
        corrupt(d, d.pick(["liar", "bad_ranging", "repeater"]), d.instant() / 2)
    sometimes(d, 0.25, carry, starve, break_clock)


def overlap(d: Draft) -> None:
    """Venues partly in reach of one another, each with its own echoes and its own reflected satellites."""
    d.duration_s = 30
    step_m = d.pick([20, 150, 280])
    for index in range(d.randint(2, 3)):
        d.venue(d.pick([1, 2, 4]), d.pick([5, 15, 20, 28, 38]), east_m=index * step_m)
        for _ in range(d.randint(0, 2 if d.several else 1)):
            d.event("reflection", d.pick([0, d.instant()]), for_s=d.duration_s, venue=f"v{index}",
                    excess_m=d.scale(20, 600))
        if d.chance(0.3):
            start = d.randrange(360)
            d.venues[-1]["sky_blocked_deg"] = [start, start + d.randint(60, 240)]


def split_sky(d: Draft) -> None:
    """Two or three small groups that each see another part of the sky, so that none can fix alone."""
    d.duration_s = 30
    start, groups = d.randrange(360), d.randint(2, 3)
    for index in range(groups):
        first = (start + index * 360 // groups) % 360
        d.venue(d.pick([1, 1, 2, 3]), d.pick([20, 28, 38]), radius_m=d.pick([1, 10, 60]),
                east_m=index * d.scale(20, 140), sky_blocked_deg=[first, first + d.randint(120, 290)])
    sometimes(d, 0.25, reflect, carry)


def slow(d: Draft) -> None:
    """Slow disks and late links, so that grids and ranges are old, while something changes."""
    d.duration_s, d.against_solo = 45, d.chance(0.15)
    d.layout(d.pick([3, 5, 8]), d.pick([17, 24, 32]))
    late_ms = d.scale(300, 5000)
    d.event("link", share=d.pick([1, 0.5]), delay_ms=[d.pick([50, 0.9 * late_ms]), late_ms])
    if d.chance(0.6):
        d.event("disk", share=d.pick([1, 0.5]), sync_ms=d.scale(50, 4000))
    sometimes(d, 0.4, carry, break_clock)


# Each family with its share of the seeds.
SITUATIONS: dict[Callable[[Draft], None], int] = {
    witnessed: 6, jumped: 5, restarts: 5, trains: 5, cut_off: 3, busy_channel: 2, short_ranging: 3,
    overlap: 3, split_sky: 2, slow: 3}
