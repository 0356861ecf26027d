#!/usr/bin/python3
"""Writes docs/benchmarks.md and the chart in the README from docs/_tools/benchmarks.toml.

Given reports of the lab, it first replaces the figures in benchmarks.json by theirs.
"""

import json
import math
import sys
import tomllib
from functools import reduce
from pathlib import Path

DOCS = Path(__file__).resolve().parents[1]
DATA = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())
RUNS = Path(__file__).with_suffix(".json")
PAGE = DOCS / "benchmarks.md"
CHART = DOCS / "images/benchmarks.svg"
BOUNDS = {"max": "at_most", "min": "at_least"}
COLOURS = ["#2563eb", "#9aa5b1", "#ea8a1f", "#3f9d63"]


def rounded_up(value):
    """Upwards, so that rounding never hides a miss."""
    if isinstance(value, float) and value < 10:
        return math.ceil(round(value * 100, 6)) / 100
    return math.ceil(value)


def figures_of(report):
    """A percentile of calls that failed is null. So is one of no calls, which is left out."""
    figures = {}
    for key in DATA["figures"]:
        *path, last = key.split(".")
        table = reduce(dict.get, path, report)
        if table.get("n") != 0 and last not in report["empty_ratios"]:
            figures[key] = table[last] and rounded_up(table[last])
    return figures


def record(paths):
    runs = {}
    for report in (json.loads(Path(path).read_text()) for path in paths):
        if report.get("simulated") or report["name"] not in DATA["workload"]:
            sys.exit(f"{report['name']} is simulated, or has no [workload] in benchmarks.toml")
        runs.setdefault(report["name"], {})[report["seed"]] = figures_of(report)
    if DATA["chart"]["workload"] not in runs:
        sys.exit(f"the chart needs a report of {DATA['chart']['workload']}")
    RUNS.write_text(json.dumps(runs, indent=1) + "\n")


def workload_tables():
    """By the workload's name. Its rows also have their keys."""
    tables, all_runs = {}, json.loads(RUNS.read_text())
    for name, words in DATA["workload"].items():
        if runs := all_runs.get(name):
            expect = tomllib.loads((DOCS.parent / f"workloads/{name}.toml").read_text())["expect"]
            rows = [
                {"key": key, "name": label, "values": [run.get(key, "") for run in runs.values()]}
                | {BOUNDS[side]: bound for side, bound in expect.get(key, {}).items()}
                for key, label in DATA["figures"].items()
                if any(key in run for run in runs.values())
            ]
            tables[name] = words | {
                "text": f"[{name}.toml](../workloads/{name}.toml) {words['text']}",
                "columns": [f"Seed {seed}" for seed in runs],
                "rows": rows,
            }
    return tables


def misses(row, value):
    if value in (None, ""):
        return value is None
    return value > row.get("at_most", value) or value < row.get("at_least", value)


def target_of(row):
    if "at_most" in row:
        return f"≤ {row['at_most']:,}" if row["at_most"] else "0"
    return f"≥ {row['at_least']:,}" if "at_least" in row else ""


def cells(row):
    decimals = max(len(str(value).partition(".")[2]) for value in row["values"])
    for value in row["values"]:
        text = {None: "failed", "": ""}[value] if value in (None, "") else f"{value:,.{decimals}f}"
        yield f"**{text}**" if misses(row, value) else text


def section(table):
    columns = table["columns"]
    lines = [f"## {table['title']}", "", table["text"].strip(), ""]
    lines += [f"| | {' | '.join(columns)} | Target |", "|---|" + "--:|" * (len(columns) + 1)]
    for row in table["rows"]:
        if len(row["values"]) != len(columns):
            raise ValueError(f"{table['title']}: '{row['name']}' needs one value for each column")
        lines.append(f"| {row['name']} | {' | '.join(cells(row))} | {target_of(row)} |")
    if "remarks" in table:
        lines += ["", table["remarks"].strip()]
    return "\n".join(lines)


def overview(tables):
    columns = DATA["overview"]
    lines = ["## At a glance", "", "Each cell has one ratio for each run. Less is better.", ""]
    lines += [f"| | {' | '.join(columns.values())} |", "|---|" + "--:|" * len(columns)]
    for table in tables:
        rows = {row["key"]: ", ".join(filter(None, cells(row))) for row in table["rows"]}
        link = f"[{table['title']}](#{table['title'].lower().replace(' ', '-')})"
        lines.append(f"| {link} | {' | '.join(rows.get(key, '') for key in columns)} |")
    return "\n".join(lines)


def summary(tables):
    bounded = [row for table in tables for row in table["rows"] if target_of(row)]
    missed = [row for row in bounded if any(misses(row, value) for value in row["values"])]
    for_speed = [row for row in bounded if row.get("at_most") != 0 or row in missed]
    return (
        f"Unless its table says otherwise, a figure is of commit `{DATA['commit']}`. "
        f"Of the {len(for_speed)} targets for speed "
        f"below, **{len(missed)} are missed** in at least one run. A figure that misses is in bold."
    )


def page():
    workloads = list(workload_tables().values())
    tables = workloads + DATA["table"]
    parts = [
        "<!-- Written by docs/_tools/benchmarks.py. Edit benchmarks.toml, which is beside it. -->",
        "# Benchmarks",
        summary(tables),
        f"![{DATA['chart']['title']}](images/{CHART.name})",
        DATA["introduction"].strip(),
        overview(workloads),
        *map(section, tables),
        f"## How the storms were measured\n\n{DATA['method'].strip()}",
        DATA["closing"].strip(),
    ]
    return "\n\n".join(parts) + "\n"


def chart_data():
    """All that the chart shows. The picture keeps a copy, so a test can tell when it is stale."""
    chart = DATA["chart"]
    table = workload_tables()[chart["workload"]]
    values = {row["key"]: row["values"] for row in table["rows"]}
    series = {label: values[row] for label, row in chart["series"].items()}
    return {**chart, "commit": DATA["commit"], "columns": table["columns"], "series": series}


def draw(data):
    import matplotlib.pyplot as plt

    plt.rcParams.update({"svg.hashsalt": "shardkeep", "svg.fonttype": "none"})
    columns, series = data["columns"], data["series"]
    size = (7.6, 1.3 + 0.3 * len(columns) * len(series))
    figure, axes = plt.subplots(figsize=size, layout="constrained")
    height = 0.8 / len(series)
    for i, (label, values) in enumerate(series.items()):
        positions = [column - 0.4 + (i + 0.5) * height for column in range(len(columns))]
        bars = axes.barh(positions, values, height * 0.92, label=label, color=COLOURS[i])
        axes.bar_label(bars, [f"{value:,}" for value in values], padding=3)
    axes.set_yticks(range(len(columns)), columns)
    axes.invert_yaxis()
    axes.margins(x=0.1)
    axes.set_xlabel(f"{data['unit']} (commit {data['commit']})")
    axes.spines[["top", "right"]].set_visible(False)
    figure.suptitle(data["title"], fontweight="bold")
    if len(series) > 1:
        axes.legend(loc="lower center", bbox_to_anchor=(0.5, 1), ncol=len(series), frameon=False)
    figure.savefig(CHART, metadata={"Date": None, "Description": json.dumps(data)})


if __name__ == "__main__":
    if sys.argv[1:]:
        record(sys.argv[1:])
    PAGE.write_text(page())
    draw(chart_data())
