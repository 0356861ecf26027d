"""Draws what each session of a workload does. The load generator draws the single calls."""

import itertools
import math
from dataclasses import dataclass
from pathlib import Path

from lab.errors import LabError

from .layout import Host, rng_for, shuffled
from .traces import read_trace
from .workload import FLAT_OUT, Group

PARETO_SHAPE = 1.2


@dataclass(frozen=True)
class SessionPlan:
    name: str
    group: Group
    first_host: Host
    seed: int
    preload_bytes: int
    append_rate: float | str
    read_rate: float | str
    recreated_at_s: list[float]
    turns: list[tuple[float, int, int]]  # At this time, keep so many bytes, and grow to so many.

    def as_json(self) -> dict:
        """The plan as lab/loadgen/plan.cc reads it."""
        group = self.group
        block_bytes = mean_block_bytes(group.block)
        return {
            "name": self.name,
            "seed": self.seed,
            "preload_bytes": self.preload_bytes,
            "preload_is_exact": group.size is None or group.size[0] == group.size[1],
            "min_block_bytes": group.block[0],
            "max_block_bytes": group.block[1],
            "critical_first": group.critical.first,
            "critical_last": group.critical.last,
            "critical_share": group.critical.share,
            "bursts_per_s": _scaled(self.append_rate, 1 / (block_bytes * group.burst)),
            "reads_per_s": _scaled(self.read_rate, 1 / block_bytes),
            "burst": group.burst,
            "overwrite": group.overwrite,
            "truncate": group.truncate,
            "skew": group.skew,
            "recreated_at_s": self.recreated_at_s,
            "turns": self.turns,
            "parent": f"{group.name}-0" if group.forks else "",
        }

    def paced_read_rate(self) -> float:
        return 0 if self.read_rate == FLAT_OUT else self.read_rate

    def paced_append_rate(self, duration_s) -> float:
        replayed = sum(total - kept for _, kept, total in self.turns) / duration_s
        return replayed + (0 if self.append_rate == FLAT_OUT else self.append_rate)


def mean_block_bytes(bounds) -> float:
    low, high = bounds
    return low if low == high else (high - low) / math.log(high / low)


def draw_sessions(workload, layout, seed, trace_dirs=()) -> list[SessionPlan]:
    hosts = itertools.cycle(layout.spread(rng_for(seed, "hosts")))
    plans = []
    for group in workload.groups:
        draw = rng_for(seed, "group", group.name)
        recordings = _recordings(group.trace, trace_dirs, draw) if group.trace else None
        for i, weight in enumerate(shuffled(_zipf_weights(group.sessions, group.skew), draw)):
            if recordings:
                (_, _, preload_bytes), *turns = next(recordings)
            elif group.forks and i > 0:
                preload_bytes, turns = 0, []
            else:
                preload_bytes, turns = _truncated_pareto(group.size, draw), []
            name = f"{group.name}-{i}"
            plans.append(
                SessionPlan(
                    name=name,
                    group=group,
                    first_host=next(hosts),
                    seed=draw.getrandbits(48),
                    preload_bytes=preload_bytes,
                    append_rate=_scaled(group.append_rate, weight),
                    read_rate=_scaled(group.read_rate, weight),
                    recreated_at_s=_recreation_times(
                        group, workload.duration_s, rng_for(seed, "lives", name)
                    ),
                    turns=[turn for turn in turns if turn[0] < workload.duration_s],
                )
            )
    return plans


def _scaled(rate, factor):
    return rate if rate == FLAT_OUT else rate * factor


def _zipf_weights(count, exponent):
    """With a mean of 1, so that the group's mean rate stays as it is written."""
    weights = [rank**-exponent for rank in range(1, count + 1)]
    mean = sum(weights) / count
    return [weight / mean for weight in weights]


def _truncated_pareto(bounds, draw):
    low, high = bounds
    if low == high:
        return low
    within_bounds = 1 - (low / high) ** PARETO_SHAPE
    return round(low / (1 - draw.random() * within_bounds) ** (1 / PARETO_SHAPE))


def _recreation_times(group, duration_s, draw):
    if not group.lifetime_s:
        return []
    lives = (draw.expovariate(1 / group.lifetime_s) for _ in itertools.count())
    return list(itertools.takewhile(lambda end: end < duration_s, itertools.accumulate(lives)))


def _recordings(trace, trace_dirs, draw):
    """The trace's sessions in a random order, over and over."""
    paths = [Path(folder, trace.file) for folder in trace_dirs]
    path = next((path for path in paths if path.is_file()), None)
    if not path:
        raise LabError(f"cannot find the trace {trace.file}: name its folder with --traces")
    sessions = [
        [_scaled_turn(turn, trace) for turn in turns] for turns in read_trace(path).values()
    ]
    return itertools.cycle(shuffled(sessions, draw))


def _scaled_turn(turn, trace):
    at_s, *tokens = turn
    kept, total = (round(count * trace.bytes_per_token) for count in tokens)
    return at_s / trace.speed, min(kept, total), total
