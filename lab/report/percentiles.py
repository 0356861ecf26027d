"""Computes the percentiles of the report. A failed call is infinitely slow, which is null in
JSON."""

import bisect
import math

WINDOW_S = 5
_WINDOW_STEP_S = 0.1


def spread(milliseconds, with_p90=False) -> dict:
    ordered = sorted(milliseconds)
    figures = {"p50": 50} | ({"p90": 90} if with_p90 else {}) | {"p99": 99, "max": 100}
    return {"n": len(ordered)} | {key: _finite(rank(ordered, p)) for key, p in figures.items()}


def worst_window(timed, duration_s) -> dict:
    """Of (due in seconds, milliseconds) pairs: the five seconds with the highest p99."""
    timed = sorted(timed)
    dues, milliseconds = [due for due, _ in timed], [value for _, value in timed]
    steps = max(0, math.ceil((duration_s - WINDOW_S) / _WINDOW_STEP_S))
    starts = (step * _WINDOW_STEP_S for step in range(steps + 1))
    windows = (
        milliseconds[bisect.bisect_left(dues, start) : bisect.bisect_left(dues, start + WINDOW_S)]
        for start in starts
    )
    return spread(max(windows, key=lambda window: rank(sorted(window), 99)))


def ratio(numerator, denominator) -> float | None:
    if numerator is None or not denominator:
        return None
    return numerator / denominator


def rank(ordered, percent):
    """The nearest rank, upwards: of fewer than a hundred values, p99 is the largest."""
    return ordered[-(-len(ordered) * percent // 100) - 1] if ordered else 0


def _finite(value):
    return None if math.isinf(value) else value
