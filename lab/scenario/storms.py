"""Draws a short storm at random: its links, queues, blocks, sessions on a host and busy cores.

One set of settings has to serve them all, so they show where it was tuned to the fixed workloads.
Each is sized so that the wire needs up to three seconds, and so that 16 cores can fill the links.
"""

import json
import math
import random
import secrets

Table = dict[str, object]

_KIB, _MIB = 1 << 10, 1 << 20
_STORM_AT = "5s"
_MOST_STORM_BYTES = 2048 * _MIB
_MOST_STORM_BYTES_PER_S = 2.5e9
_MOST_READ_BYTES_PER_S = 200e6
_MOST_READS_PER_S = 600
_MOST_BLOCKS = 40_000
_MOST_RESUMES = 160
_EXPECT: Table = {
    '"violations"': {"max": 0},
    '"errors.total"': {"max": 0},
    '"blocks_lost_within_tolerance"': {"max": 0},
    '"ratios.resume_over_wire"': {"max": 1.25},
    '"ratios.read_worst_5s"': {"max": 3},
}


def draw_workload(seed: int | None) -> str:
    seed = secrets.randbits(31) if seed is None else seed
    draw = random.Random(f"storm {seed}")
    racks, nodes_per_rack = draw.choice(((14, 1), (18, 1), (24, 1), (14, 2)))
    hosts = racks * nodes_per_rack
    link = _log_uniform(draw, 25e6, 2.5e9)
    cluster: Table = {
        "racks": racks,
        "nodes_per_rack": nodes_per_rack,
        "node_memory": f"{10240 // hosts}MiB",
        "link": f"{link * 8e-6:.0f}Mbit",
        "queue": f"{_log_uniform(draw, max(1, 1e8 / link), 150):.0f}ms",
        "priorities": draw.random() < 0.15,
    }
    if nodes_per_rack > 1:
        uplink = max(25e6, link * _log_uniform(draw, 0.1, 2))
        cluster["rack_uplink"] = f"{uplink * 8e-6:.0f}Mbit"
        link = min(link, uplink / nodes_per_rack)
    if draw.random() < 0.25:
        cluster |= {"racks_per_zone": 3, "zone_round_trip": f"{draw.choice((1, 2, 5))}ms"}
    tables: list[tuple[str, Table]] = [
        ("", {"name": f"storm-{seed}", "duration": "12s", "seed": seed}),
        ("\n[cluster]\n", cluster),
        ("\n[[group]]\n", _working(draw, hosts, link)),
        ("\n[[group]]\n", _returning(draw, hosts, link)),
        *(("\n[[event]]\n", event) for event in _events(draw)),
        ("\n[expect]\n", _EXPECT),
    ]
    return "".join(title + _pairs(table, "\n") + "\n" for title, table in tables)


def _working(draw: random.Random, hosts: int, link: float) -> Table:
    sessions = hosts * draw.randint(1, 4)
    block = _log_uniform(draw, 32 * _KIB, 2 * _MIB)
    wanted = hosts * link * draw.uniform(0.02, 0.25)
    rate = min(wanted, _MOST_READ_BYTES_PER_S, _MOST_READS_PER_S * block) / sessions
    return {
        "name": "working",
        "sessions": sessions,
        "size": "8MiB",
        "block": f"{block / _KIB:.0f}KiB",
        "critical": {"first": 1_000_000, "last": 1},  # Bulk blocks may wait for the frozen node.
        "append_rate": f"{rate * draw.uniform(0.03, 0.15) / 1e6:.4f}MB/s",
        "read_rate": f"{rate / 1e6:.3f}MB/s",
        "skew": draw.choice((0.0, 0.5)),
    }


def _returning(draw: random.Random, hosts: int, link: float) -> Table:
    sessions = round(_log_uniform(draw, 4, _MOST_RESUMES))
    if min(sessions, hosts) * link > _MOST_STORM_BYTES_PER_S:
        sessions = max(1, int(_MOST_STORM_BYTES_PER_S / link))
    block = _log_uniform(draw, 16 * _KIB, 4 * _MIB)
    share = draw.choice((0.3, 0.7, 1.0))
    wanted = min(sessions, hosts) * link * draw.uniform(1, 3) / share
    size = min(wanted, _MOST_STORM_BYTES, _MOST_BLOCKS * block) / sessions
    return {
        "name": "returning",
        "sessions": sessions,
        "size": draw.choice((_in_mib(size), [_in_mib(size / 2), _in_mib(size * 2)])),
        "block": f"{block / _KIB:.0f}KiB",
        "critical": {"share": share},
    }


def _events(draw: random.Random) -> list[Table]:
    events: list[Table] = []
    if draw.random() < 0.35:
        events.append({"at": "4s", "do": "busy", "threads_per_core": draw.randint(1, 3)})
    if draw.random() < 0.8:
        events.append({"at": _STORM_AT, "do": "power_off", "racks": 3})
        events.append({"at": _STORM_AT, "do": "pause", "nodes": 1, "pick": "busiest", "for": "5s"})
    return [*events, {"at": _STORM_AT, "do": "resume", "group": "returning"}]


def _log_uniform(draw: random.Random, least: float, most: float) -> float:
    return math.exp(draw.uniform(math.log(least), math.log(most)))


def _in_mib(size: float) -> str:
    return f"{math.ceil(size / _MIB)}MiB"


def _pairs(table: Table, separator: str) -> str:
    def spell(value: object) -> str:
        return f"{{ {_pairs(value, ', ')} }}" if isinstance(value, dict) else json.dumps(value)

    return separator.join(f"{key} = {spell(value)}" for key, value in table.items())
