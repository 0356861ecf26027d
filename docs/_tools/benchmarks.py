#!/usr/bin/python3
"""Rewrites the marked tables of docs/benchmarks.md, and draws its chart.

The figures are in benchmarks.txt, as bench/suite/play.py printed them. benchmarks.toml says which
go into which table. The targets are the workloads' own.
"""

import json
import re
import statistics
import sys
import tomllib
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

DOCS = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(DOCS.parent))

from bench.suite.play import SUITE, bounds_of, workload_of

LAYOUT = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())
OLD, NEW = LAYOUT["old"], LAYOUT["new"]
PAGE = DOCS / "benchmarks.md"
CHART = DOCS / "images/benchmarks.svg"
MARKED_TABLE = re.compile(r"(<!-- table: (\S+) -->\n\n)(?:\|.*\n)*")
NOISY_CORES = 0.5  # A run is marked if the host took away this many cores on average.


@dataclass(frozen=True)
class Run:
    version: str
    trial: str
    seed: int
    figures: dict[str, str]

    @property
    def is_noisy(self) -> bool:
        return int(self.figures["stolen"]) >= NOISY_CORES * int(self.figures["s"])


@cache
def all_runs() -> list[Run]:
    lines = Path(__file__).with_suffix(".txt").read_text().splitlines()
    rows = (line.split() for line in lines if line and not line.startswith("#"))
    runs = [
        Run(version, trial, int(seed), dict(figure.split("=") for figure in figures))
        for version, trial, seed, *figures in rows
    ]
    return sorted(runs, key=lambda run: run.seed)


def runs_of(version: str, trial: str) -> list[Run]:
    return [run for run in all_runs() if (run.version, run.trial) == (version, trial)]


def bound_of(trial: str, word: str) -> dict[str, float]:
    if trial == "compare":
        return {}
    bounds = bounds_of(trial) | LAYOUT["more_bounds"].get(trial, {})
    return dict(bounds.get(SUITE["figures"].get(word, word), {}))


def misses(run: Run, word: str) -> bool:
    if not (bound := bound_of(run.trial, word)) or word not in run.figures:
        return False
    if run.figures[word] == "none":
        return True
    value = float(run.figures[word])
    return not bound.get("min", value) <= value <= bound.get("max", value)


def cell(version: str, trial: str, word: str) -> str:
    """The figure of each run, in the order of their seeds."""
    runs, texts = runs_of(version, trial), []
    for run in runs:
        text = run.figures.get(word, "-")
        text = f"**{text}**" if version == NEW and misses(run, word) else text
        texts.append(text + "†" * run.is_noisy)
    return ", ".join(texts) if any(word in run.figures for run in runs) else ""


def table(heads: list[str], rows: Iterable[list[str]], text_columns: int) -> str:
    rule = "|" + "---|" * text_columns + "--:|" * (len(heads) - text_columns) + "\n"
    head, *body = (f"| {' | '.join(row)} |\n" for row in (heads, *rows))
    return "".join([head, rule, *body])


def versions_table(words_by_trial: dict[str, list[str]], describe: bool = True) -> str:
    """A row for each figure of each trial, with both versions and the target."""
    rows = []
    for trial, words in words_by_trial.items():
        title = trial
        if describe:
            title = f"[{trial}](../workloads/{workload_of(trial).name}): {LAYOUT['trials'][trial]}"
        for word in words:
            sides = bound_of(trial, word).items()
            target = " ".join(f"{'≤' if side == 'max' else '≥'} {limit}" for side, limit in sides)
            figures = [cell(version, trial, word) for version in (NEW, OLD)]
            rows.append([title, LAYOUT["figures"][word], *figures, target])
            title = ""
    return table(["Workload", "Figure", NEW, OLD, "Target"], rows, text_columns=2)


def grid_table(grid: dict[str, Any]) -> str:
    """A row for each pair of a version and a trial, and a column for each figure."""
    rows = [
        [title, *(cell(version, trial, word) for word in grid["columns"])]
        for title, (version, trial) in grid["rows"].items()
    ]
    return table(["", *grid["columns"].values()], rows, text_columns=1)


def other_misses() -> dict[str, list[str]]:
    """The figures that missed their target in any run, and that no other table holds to it."""
    shown = {trial: words for each in LAYOUT["tables"].values() for trial, words in each.items()}
    return {
        trial: sorted(
            {word for run in runs_of(NEW, trial) for word in run.figures if misses(run, word)}
            - set(shown.get(trial, ()))
        )
        for trial in SUITE["trials"]
    }


def table_named(name: str) -> str:
    if name == "other-misses":
        return versions_table(other_misses(), describe=False)
    if name in LAYOUT["grids"]:
        return grid_table(LAYOUT["grids"][name])
    return versions_table(LAYOUT["tables"][name])


def page() -> str:
    return MARKED_TABLE.sub(lambda match: match[1] + table_named(match[2]), PAGE.read_text())


def chart_data() -> dict[str, Any]:
    """All that the chart shows. The picture keeps a copy, so a test can tell when it is stale."""

    def values(version: str, trial: str, word: str) -> list[float]:
        return [float(run.figures[word]) for run in runs_of(version, trial)]

    def storm(trial: str) -> dict[str, Any]:
        pairs = zip(values(NEW, trial, "p99"), values(NEW, trial, "p99x"), strict=True)
        return {"wire": round(statistics.median(ms / ratio for ms, ratio in pairs))} | {
            word: {version: values(version, trial, word) for version in (NEW, OLD)}
            for word in LAYOUT["chart"]["panels"]
        }

    return {**LAYOUT["chart"], "storms": {name: storm(name) for name in LAYOUT["tables"]["storms"]}}


def draw(data: dict[str, Any]) -> None:
    import matplotlib.pyplot as plt

    plt.rcParams.update({"svg.hashsalt": "shardkeep", "svg.fonttype": "none", "font.size": 9})
    storms = list(data["storms"].values())
    figure, panels = plt.subplots(1, 2, figsize=(7.6, 2.9), sharey=True, layout="constrained")
    for axes, (word, title) in zip(panels, data["panels"].items(), strict=True):
        for version, colour, offset in ((NEW, "#2563eb", -0.16), (OLD, "#9aa5b1", 0.16)):
            dots = [(ms, i + offset) for i, each in enumerate(storms) for ms in each[word][version]]
            axes.scatter(*zip(*dots, strict=True), s=16, color=colour, alpha=0.85, label=version)
        axes.set(xscale="log", title=title, xlabel="ms, with a dot for each run")
        axes.xaxis.set_major_formatter("{x:,.0f}")
        axes.grid(color="#e5e7eb")
        axes.set_axisbelow(True)
        axes.spines[["top", "right"]].set_visible(False)
    wire_ms, rows = [each["wire"] for each in storms], range(len(storms))
    panels[0].scatter(wire_ms, rows, s=110, marker="|", color="#ea8a1f", label="wire time")
    panels[0].set_yticks(rows, data["storms"])
    panels[0].invert_yaxis()
    figure.legend(*panels[0].get_legend_handles_labels(), loc="lower right", ncols=3, frameon=False)
    figure.get_layout_engine().set(rect=(0, 0.08, 1, 0.92))
    figure.suptitle(data["title"], fontweight="bold")
    figure.savefig(CHART, metadata={"Date": None, "Description": json.dumps(data)})


if __name__ == "__main__":
    PAGE.write_text(page())
    draw(chart_data())
