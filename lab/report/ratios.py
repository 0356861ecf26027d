"""The report's ratios of one spread to another, such as a resume's time over its wire time."""

from .percentiles import ratio, spread
from .resumes import Resume


def spread_ratios(figures) -> dict:
    """A ratio is None if a call that decides it failed, or if it is one of `empty_ratios`."""
    return {name: _divide(*terms) for name, terms in _terms(figures).items()}


def empty_ratios(figures) -> list[str]:
    """The names of the ratios that have no calls on one side, and so say nothing."""
    return [name for name, (_, *spreads) in _terms(figures).items() if _is_empty(*spreads)]


def bare_ratios(ready: list[Resume], whole: list[Resume]) -> dict[str, float | None]:
    """Over the resumes that were replayed: those that count as ready, and as having read all."""

    def over_bare(percentile: str, times: list[tuple[float | None, float | None]]) -> float | None:
        replayed = [pair for pair in times if pair[1] is not None]
        measured, bare = (spread(pair[side] for pair in replayed) for side in (0, 1))
        return _divide(percentile, measured, [bare])

    ready_times = [(resume.ready_ms, resume.bare_ms) for resume in ready]
    return {
        "resume_over_bare": over_bare("p99", ready_times),
        "resume_p50_over_bare": over_bare("p50", ready_times),
        "resume_all_over_bare": over_bare("p99", [(r.all_ms, r.all_bare_ms) for r in whole]),
    }


def _terms(figures):
    """For each ratio: its percentile, its spread, and the spreads whose largest it is held to."""

    def over_wire(name, percentile):
        return percentile, figures[f"{name}_ms"], [figures[f"{name}_wire_ms"]]

    def over(name, phase, *baselines):
        phases = figures[f"{name}_ms"]
        return "p99", phases[phase], [phases[baseline] for baseline in baselines]

    return {
        "resume_over_wire": over_wire("resume", "p99"),
        "resume_p50_over_wire": over_wire("resume", "p50"),
        "resume_all_over_wire": over_wire("resume_all", "p99"),
        "read_during": over("read", "during", "before"),
        "read_during_settled": over("read", "during", "before", "after"),
        "read_worst_5s": over("read", "worst_5s", "before"),
        "append_during": over("append", "during", "before"),
        "append_during_settled": over("append", "during", "before", "after"),
    }


def _is_empty(measured, baselines):
    return not measured["n"] or not any(baseline["n"] for baseline in baselines)


def _divide(percentile, measured, baselines):
    divisors = [baseline[percentile] for baseline in baselines]
    if _is_empty(measured, baselines) or None in divisors:
        return None
    return ratio(measured[percentile], max(divisors))
