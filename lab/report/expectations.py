"""Checks a report against the bounds in the [expect] table of its workload."""

from dataclasses import dataclass

from lab.errors import LabError

# A quick run cannot know these, or sees them before repair has had its time.
_NEED_A_FULL_RUN = (
    *("blocks_lost.", "blocks_degraded_at_end", "sessions_whole"),
    *("repair.finished_s", "repair_over_wire"),
)
_NEED_REAL_PROCESSES = ("violations", "node_overhead_MiB")
_OPEN_TABLES = ("client_counters.", "node_counters.")


@dataclass(frozen=True)
class Expectation:
    key: str
    bound: dict
    value: float | None
    result: str  # "met", "MISSED", "not run", or "empty" for a ratio of empty spreads


def judge(expect, figures) -> list[Expectation]:
    results = []
    for key, bound in expect.items():
        value = look_up(figures, key)
        too_short = figures["quick"] and any(part in key for part in _NEED_A_FULL_RUN)
        if too_short or (key in _NEED_REAL_PROCESSES and figures.get("simulated")):
            result = "not run"
        elif key.removeprefix("ratios.") in figures["empty_ratios"]:
            result = "empty"
        elif value is not None and bound.get("min", value) <= value <= bound.get("max", value):
            result = "met"
        else:
            result = "MISSED"
        results.append(Expectation(key, bound, value, result))
    return results


def look_up(figures, key):
    numbers = dict(_flattened(figures))
    if key not in numbers and not key.startswith(_OPEN_TABLES):
        raise LabError(f"expect: the report has no figure {key!r}; see workloads/FORMAT.md")
    return numbers.get(key, 0)


def _flattened(figures, prefix=""):
    for key, value in figures.items():
        if isinstance(value, dict):
            yield from _flattened(value, f"{prefix}{key}.")
        elif value is None or isinstance(value, int | float):
            yield prefix + key, value
