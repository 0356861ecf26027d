"""Draws latency, repair traffic and faults over the time of a run."""

import itertools
import math


def draw_timeline(report, path) -> bool:
    """False if matplotlib is not installed."""
    try:
        from matplotlib.figure import Figure
    except ImportError:
        return False
    figure = Figure(figsize=(12, 8), layout="constrained")
    latency, repair, faults = figure.subplots(3, sharex=True, height_ratios=(3, 1, 1))
    figure.suptitle(f"{report.figures['name']}, seed {report.figures['seed']}")
    records = report.records
    last_sample_s = max((records.seconds(sample["t"]) for sample in records.samples), default=0)
    end_s = max(records.scenario.workload.duration_s, last_sample_s)
    _draw_latency(latency, report, end_s)
    _draw_repair(repair, records)
    _draw_faults(faults, records, end_s)
    faults.set(xlim=(0, end_s), xlabel="seconds")
    figure.savefig(path, dpi=110)
    return True


def _draw_latency(axes, report, end_s):
    series = (
        ("read", 3, [entry[:2] for entry in report.outcomes.reads]),
        ("append", 3, [entry[:2] for entry in report.outcomes.appends]),
        ("resume", 20, [(r.at_s, r.ready_ms) for r in report.resumes if not r.excused_ready]),
    )
    failed_s = []
    for label, size, points in series:
        failed_s += [due_s for due_s, milliseconds in points if math.isinf(milliseconds)]
        if finite := [point for point in points if math.isfinite(point[1])]:
            axes.scatter(*zip(*finite), s=size, label=label, linewidths=0)
    if failed_s:
        on_top = axes.get_xaxis_transform()
        axes.plot(failed_s, [0.98] * len(failed_s), "rx", transform=on_top, label="failed")
    for storm in report.phases.storms:
        axes.axvspan(storm.start_s, min(storm.end_s, end_s), color="0.92", zorder=0)
    axes.set(yscale="log", ylabel="ms from when it was due")
    if axes.get_legend_handles_labels()[0]:
        axes.legend(loc="upper right", markerscale=2)


def _draw_repair(axes, records):
    pairs = list(itertools.pairwise(records.samples))
    times_s = [records.seconds(later["t"]) for _, later in pairs]
    for key in ("moved", "rebuilt"):
        rates = [((b[key] or 0) - (a[key] or 0)) / (b["t"] - a["t"]) * 1e3 for a, b in pairs]
        axes.step(times_s, rates, label=key)
    axes.set(ylabel="repair, MB/s", ylim=(0, None))
    axes.legend(loc="upper right")


def _draw_faults(axes, records, end_s):
    kinds = sorted({kind for kind, _, _ in records.fault_spans})
    for kind, _, span in records.fault_spans:
        length_s = end_s / 300 if kind == "corrupt" else min(span.end_s, end_s) - span.start_s
        axes.barh(kinds.index(kind), length_s, left=span.start_s, color="tab:red", alpha=0.4)
    axes.set_yticks(range(len(kinds)), kinds)
