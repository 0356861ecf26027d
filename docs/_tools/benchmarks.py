#!/usr/bin/python3
"""Writes docs/benchmarks.md and the chart in the README from docs/_tools/benchmarks.toml."""

import json
import tomllib
from pathlib import Path

DOCS = Path(__file__).resolve().parents[1]
DATA = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())
PAGE = DOCS / "benchmarks.md"
CHART = DOCS / "images/benchmarks.svg"
COLOURS = ["#2563eb", "#9aa5b1", "#ea8a1f", "#3f9d63"]


def misses(row, value):
    return value > row.get("at_most", value) or value < row.get("at_least", value)


def target_of(row):
    if "at_most" in row:
        return f"≤ {row['at_most']:,}" if row["at_most"] else "0"
    return f"≥ {row['at_least']:,}" if "at_least" in row else ""


def cells(row):
    decimals = max(len(str(value).partition(".")[2]) for value in row["values"])
    for value in row["values"]:
        text = f"{value:,.{decimals}f}"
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


def summary():
    bounded = [row for table in DATA["table"] for row in table["rows"] if target_of(row)]
    missed = [row for row in bounded if any(misses(row, value) for value in row["values"])]
    return (
        f"Unless its table says otherwise, a figure is of commit `{DATA['commit']}`. "
        f"Of the {len(bounded)} targets "
        f"below, **{len(missed)} are missed** in at least one run. A figure that misses is in bold."
    )


def page():
    parts = [
        "<!-- Written by docs/_tools/benchmarks.py. Edit benchmarks.toml, which is beside it. -->",
        "# Benchmarks",
        summary(),
        f"![{DATA['chart']['title']}](images/{CHART.name})",
        DATA["introduction"].strip(),
        *map(section, DATA["table"]),
        DATA["closing"].strip(),
    ]
    return "\n\n".join(parts) + "\n"


def chart_data():
    """All that the chart shows. The picture keeps a copy, so a test can tell when it is stale."""
    chart = DATA["chart"]
    [table] = [table for table in DATA["table"] if table["title"] == chart["table"]]
    values = {row["name"]: row["values"] for row in table["rows"]}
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
    PAGE.write_text(page())
    draw(chart_data())
