"""Draws the resume times of a storm against the number of machines, from a report for each run."""

import json

PANELS = (
    ("until the session can work", "resume_ms", "resume_wire_ms"),
    ("until all of it is read", "resume_all_ms", "resume_all_wire_ms"),
)


def draw(axes, reports, title, store_key, wire_key):
    for key, name, color, shift in (
        (store_key, "shardkeep", "C0", -3),
        (wire_key, "bare TCP", "C1", 3),
    ):
        for percentile, face in (("p99", color), ("p50", "none")):
            points = [(report["nodes"] + shift, report[key][percentile]) for report in reports]
            label = f"{name}, {percentile}"
            axes.scatter(*zip(*points), edgecolors=color, facecolors=face, label=label)
    sizes = sorted({report["nodes"] for report in reports})
    axes.set(title=title, xlabel="machines", ylabel="ms", xticks=sizes, ylim=(0, None))


def plot_machines(out, paths):
    from matplotlib.figure import Figure  # The rest of the lab works without it.

    reports = [json.loads(path.read_text()) for path in paths]
    figure = Figure(figsize=(10, 4), layout="constrained")
    figure.suptitle("Resuming in a storm on real machines (measured; one mark for each run)")
    for axes, panel in zip(figure.subplots(1, len(PANELS)), PANELS):
        draw(axes, reports, *panel)
    figure.legend(*axes.get_legend_handles_labels(), loc="lower center", ncols=4)
    figure.get_layout_engine().set(rect=(0, 0.08, 1, 0.92))
    figure.savefig(out, dpi=100)
