"""The table of a comparison, and shardkeep's targets in it."""

import statistics
from dataclasses import dataclass

COLUMNS = (  # Test, figure, and the two lines of its heading.
    ("resume", "slowest_ms", "resume", "max ms"),
    ("resume", "slowest_read_ms", "its reads", "max ms"),
    ("write", "GiB_per_s", "write", "GiB/s"),
    ("write", "cpu_s_per_GiB", "write", "CPU s/GiB"),
    ("read", "GiB_per_s", "read", "GiB/s"),
    ("read", "cpu_s_per_GiB", "read", "CPU s/GiB"),
    ("read", "memory_ratio", "memory", "per byte"),
)
_EVERY_PEER = ("redis primaries", "redis replicas", "mooncake replicas")


@dataclass(frozen=True)
class Target:
    name: str
    test: str
    figure: str
    bound: float
    at_least: bool = False
    over: tuple[str, ...] = ()  # The bound is on a ratio to the lowest figure among these.


TARGETS = (
    Target("slowest resume / best peer's", "resume", "slowest_ms", 0.5, over=_EVERY_PEER),
    Target("write CPU / Redis's", "write", "cpu_s_per_GiB", 0.5, over=_EVERY_PEER[:1]),
    Target("read CPU / Redis's", "read", "cpu_s_per_GiB", 1, over=_EVERY_PEER[:2]),
    Target("write rate / Redis's", "write", "GiB_per_s", 2, True, _EVERY_PEER[:1]),
    Target("read rate / its primaries'", "read", "GiB_per_s", 1, True, _EVERY_PEER[:1]),
    Target("memory per byte", "read", "memory_ratio", 1.32),
    Target("one client's Gbit/s", "stream", "Gbit_per_s", 25, True),
    Target("one client's cores", "stream", "cores", 4),
    Target("idle node, % of a core", "stream", "idle_percent", 1),
)


def label(row) -> str:
    return f"{row['system']} {row.get('mode', '')}".strip()


def labels(rows) -> list[str]:
    return list(dict.fromkeys(label(row) for row in rows if "failure" not in row))


def figures(rows, name, test, figure) -> list[float]:
    return [r[figure] for r in rows if label(r) == name and r["test"] == test and figure in r]


def judge(rows) -> list[dict]:
    """Ratios are taken within a pass, and the worst pass decides."""
    seeds = dict.fromkeys(row["seed"] for row in rows)
    passes = [[row for row in rows if row["seed"] == seed] for seed in seeds]
    verdicts = []
    for target in TARGETS:
        if values := [value for one in passes for value in _values(target, one)]:
            worst = min(values) if target.at_least else max(values)
            met = worst >= target.bound if target.at_least else worst <= target.bound
            wanted = f"{'>=' if target.at_least else '<='} {target.bound:g}"
            verdicts.append(
                {"name": target.name, "values": values, "worst": worst, "wanted": wanted, "met": met}
            )
    return verdicts


def _values(target, rows):
    own = figures(rows, "shardkeep", target.test, target.figure)
    if not target.over:
        return own
    theirs = [x for name in target.over for x in figures(rows, name, target.test, target.figure)]
    return [value / min(theirs) for value in own if theirs]


def summarize(results) -> str:
    rows, machine = results["rows"], results["machine"]
    lines = [
        f"{machine['cores']} cores, load {machine['load_before']:.1f} before; "
        f"medians of seeds {' '.join(map(str, results['seeds'] + results['changes']))}",
        *(_line("", [column[i] for column in COLUMNS]) for i in (2, 3)),
    ]
    for name in labels(rows):
        cells = [figures(rows, name, test, figure) for test, figure, *_ in COLUMNS]
        lines.append(_line(name, [_short(statistics.median(c)) if c else "-" for c in cells]))
    for target in results["targets"]:
        verdict = f"{target['wanted']:8}{'met' if target['met'] else 'MISSED':7}"
        each = " ".join(map(_short, target["values"]))
        lines.append(f"{target['name']:29}{_short(target['worst']):>6} {verdict}({each})")
    failures = {f"{row['test']} of {row['system']}": row for row in rows if "failure" in row}
    for name, row in failures.items():
        lines.append(f"FAILED {name}: {row['failure'].splitlines()[0][:70]}")
    return "\n".join(lines)


def _line(name, cells):
    return f"{name:17}" + "".join(f"{cell:>10}" for cell in cells)


def _short(value):
    return f"{value:.0f}" if value >= 100 else f"{value:.2f}"
