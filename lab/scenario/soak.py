"""Draws a long workload of random faults under mixed load.

Faults come in episodes of up to three racks at once, with a calm after each in which repair can
catch up. An episode may still take a bulk block, which tolerates two; the checker knows when.
"""

import secrets
import tomllib

from .layout import rng_for
from .scenario import Scenario

_HEAD = """\
name = "soak"
duration = "{duration_s:g}s"
seed = {seed}

[cluster]
racks = 20
nodes_per_rack = 1
node_memory = "384MiB"
link = "500Mbit"

[[group]]
name = "steady"
sessions = 20
size = ["8MiB", "64MiB"]
critical = {{ first = 2, last = 4 }}
append_rate = "0.5MB/s"
read_rate = "2MB/s"
overwrite = 0.7
truncate = 0.1
skew = 0.7

[[group]]
name = "fleeting"
sessions = 12
size = ["64KiB", "4MiB"]
block = ["64B", "1MiB"]
critical = {{ first = 1, last = 2 }}
append_rate = "0.3MB/s"
read_rate = "0.5MB/s"
overwrite = 0.2
truncate = 0.05
burst = 4
lifetime = "40s"

[[group]]
name = "pinned"
sessions = 8
size = "8MiB"
block = "256KiB"
critical = {{ share = 0.5 }}
append_rate = "0.3MB/s"
read_rate = "1MB/s"
overwrite = 1.0

[expect]
"violations" = {{ max = 0 }}
"blocks_lost_within_tolerance" = {{ max = 0 }}
"blocks_degraded_at_end" = {{ max = 0 }}
"errors.crashed" = {{ max = 0 }}
"errors.unfinished" = {{ max = 0 }}
"""
_GROUPS = ("steady", "fleeting", "pinned")
_FIRST_EPISODE_S = 5
_LONGEST_FAULT_S = 20


def draw_workload(seed, duration_s) -> str:
    seed = secrets.randbits(31) if seed is None else seed
    draw = rng_for(seed, "soak")
    events, at_s = [], _FIRST_EPISODE_S
    while at_s < duration_s:
        episode, length_s = _episode(draw, at_s)
        events += [event for event in episode if event["at"] < duration_s]
        at_s += length_s + draw.randint(10, 25)
    return _HEAD.format(duration_s=duration_s, seed=seed) + "".join(map(_as_toml, events))


def scenario_of(text) -> Scenario:
    return Scenario(tomllib.loads(text))


def _episode(draw, start_s):
    events, end_s = [], start_s
    racks_left = draw.choice((1, 2, 2, 3))
    while racks_left:
        racks = draw.randint(1, racks_left)
        racks_left -= racks
        fault = _fault(draw) | {"at": start_s + draw.choice((0, 0, 1, 3)), "racks": racks}
        if "for" in fault and draw.random() < 0.15:
            fault |= {"for": 2, "every": 4, "times": 4}
        events.append(fault)
        last_s = fault.get("every", 0) * fault.get("times", 0) + fault.get("for", 0)
        end_s = max(end_s, fault["at"] + last_s)
    if draw.random() < 0.2:
        target = {"metadata_members": 1, "pick": "metadata_leader"}
        events.append({"at": start_s, "do": draw.choice(("pause", "kill")), "for": 5} | target)
    for _ in range(draw.choice((0, 1, 1, 2))):
        events.append(_resume(draw) | {"at": start_s + draw.choice((0, 0, 0.1, 1, 4))})
    return sorted(events, key=lambda event: event["at"]), end_s - start_s


def _fault(draw):
    kinds = (
        {"do": "power_off"},
        {"do": "power_off", "pick": "busiest"},
        {"do": "kill"},
        {"do": "rollback"},
        {"do": "pause"},
        {"do": "cut"},
        {"do": "cut", "one_way": True},
        {"do": "cut", "share": 0.5},
        {"do": "slow", "link": "10Mbit"},
        {"do": "slow", "loss": 0.05},
        {"do": "corrupt", "count": draw.randint(1, 20)},
    )
    fault = draw.choice(kinds)
    return fault if "count" in fault else fault | {"for": draw.randint(1, _LONGEST_FAULT_S)}


def _resume(draw):
    return {
        "do": "resume",
        "group": draw.choice(_GROUPS),
        "read": draw.choice(("critical", "all")),
        "zombie": draw.random() < 0.5,
        "over": draw.choice((0, 0, 2)),
    }


def _as_toml(event):
    def spell(key, value):
        if key in ("at", "for", "every", "over"):
            return f'"{value:g}s"'
        return f'"{value}"' if isinstance(value, str) else str(value).lower()

    return "\n[[event]]\n" + "".join(f"{key} = {spell(key, event[key])}\n" for key in sorted(event))
