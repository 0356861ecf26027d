"""Compares the latency of working sessions during a failure with their latency in calm times."""

import math

# docs/concepts/guarantees.md states these bounds.
WINDOW_S = 5
MOST_P99_FACTOR = 2
LONGEST_STALL_S = 0.25
# Fewer calls than this have no 99th percentile.
LEAST_CALLS = 100


def p99(seconds: list[float]) -> float:
    return sorted(seconds)[math.ceil(len(seconds) * 0.99) - 1]


def judge_latency(calls: list[dict], findings) -> None:
    """Holds every five seconds of each failure to the slower of the calm periods around it."""
    calm = [call for call in calls if call["op"] == "calm"]
    for failure in (call for call in calls if call["op"] == "failure" and call["end"] < math.inf):
        for op in ("read", "write"):
            timed = [call for call in calls if call["op"] == "paced" and call["kind"] == op]
            usual = [times_of(timed, period["start"], period["end"]) for period in calm]
            windows = [
                times_of(timed, failure["start"] + n, failure["start"] + n + WINDOW_S)
                for n in range(max(1, math.ceil(failure["end"] - failure["start"] - WINDOW_S + 1)))
            ]
            if not usual or min(map(len, usual + windows)) < LEAST_CALLS:
                findings.check("latency", False, failure, f"too few {op}s got through")
                continue
            before, worst = max(map(p99, usual)), max(map(p99, windows))
            longest, longest_before = max(map(max, windows)), max(map(max, usual))
            figures = (
                f"{failure.get('what', 'a failure')}, "
                f"{op}s: p99 {worst * 1e3:.1f} ms in the worst {WINDOW_S} s against "
                f"{before * 1e3:.1f} ms, and the slowest took {longest * 1e3:.0f} ms"
            )
            findings.measurements.append(figures)
            findings.check("latency", worst <= MOST_P99_FACTOR * before, failure, figures)
            findings.check("latency", longest <= longest_before + LONGEST_STALL_S, failure, figures)


def times_of(calls: list[dict], start: float, end: float) -> list[float]:
    """Of the calls that end in the span, so one that a failure catches under way is its own."""
    return [call["end"] - call["due"] for call in calls if start <= call["end"] < end]
