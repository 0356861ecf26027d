"""Formats the table of a comparison, and checks shardkeep's targets against it."""

from dataclasses import dataclass

COLUMNS = (  # Test, figure, and the two lines of its heading.
    ("resume", "slowest_ms", "resume", "max ms"),
    ("resume", "slowest_read_ms", "its reads", "max ms"),
    ("write", "GiB_per_s", "write", "GiB/s"),
    ("write", "cpu_s_per_GiB", "write", "CPU s/GiB"),
    ("read", "GiB_per_s", "read", "GiB/s"),
    ("read", "cpu_s_per_GiB", "read", "CPU s/GiB"),
    ("read", "memory_ratio", "memory", "per byte"),
    ("write-small", "GiB_per_s", "64K write", "GiB/s"),
    ("write-small", "cpu_s_per_GiB", "64K write", "CPU s/GiB"),
    ("read-small", "GiB_per_s", "64K read", "GiB/s"),
    ("read-small", "cpu_s_per_GiB", "64K read", "CPU s/GiB"),
)
_PEERS = ("redis primaries", "redis-lean primaries", "redis replicas", "mooncake replicas")


@dataclass(frozen=True)
class Target:
    name: str
    test: str
    figure: str
    bound: float
    at_least: bool = False
    over: tuple[str, ...] = ()  # The bound is on a ratio to the best figure among these.


def _targets_of(test: str, most_cpu: float) -> tuple[Target, Target]:
    return (
        Target(f"{test} CPU / best peer's", test, "cpu_s_per_GiB", most_cpu, over=_PEERS),
        Target(f"{test} rate / best peer's", test, "GiB_per_s", 2, True, _PEERS),
    )


TARGETS = (
    Target("slowest resume / best peer's", "resume", "slowest_ms", 0.5, over=_PEERS),
    *_targets_of("write", most_cpu=0.5),
    *_targets_of("read", most_cpu=1),
    *_targets_of("write-small", most_cpu=0.5),
    *_targets_of("read-small", most_cpu=1),
    Target("memory per byte", "read", "memory_ratio", 1.32),
)


def label(row) -> str:
    return f"{row['system']} {row.get('mode', '')}".strip()


def labels(rows) -> list[str]:
    return list(dict.fromkeys(label(row) for row in rows if "failure" not in row))


def figures(rows, name, test, figure) -> list[float]:
    return [r[figure] for r in rows if label(r) == name and r["test"] == test and figure in r]


def worst(values, figure) -> float:
    return min(values) if figure.endswith("_per_s") else max(values)


def judge(rows) -> list[dict]:
    """Every system is taken at its worst pass, and shardkeep is held against the best of them."""
    verdicts = []
    for target in TARGETS:
        own, theirs = (_worst_of_each(rows, n, target) for n in (["shardkeep"], target.over))
        if not own or (target.over and not theirs):
            continue
        value = own[0] / (max if target.at_least else min)(theirs or [1])
        met = value >= target.bound if target.at_least else value <= target.bound
        wanted = f"{'>=' if target.at_least else '<='} {target.bound:g}"
        verdicts.append({"name": target.name, "value": value, "wanted": wanted, "met": met})
    return verdicts


def _worst_of_each(rows, names, target):
    each = (figures(rows, name, target.test, target.figure) for name in names)
    return [worst(values, target.figure) for values in each if values]


def summarize(results) -> str:
    rows, machine = results["rows"], results["machine"]
    lines = [
        (
            f"{machine['cores']} cores, load {machine['load_before']:.1f} before; "
            f"the worst of seeds {' '.join(map(str, results['seeds'] + results['changes']))}"
        ),
        *(_line("", [column[i] for column in COLUMNS]) for i in (2, 3)),
    ]
    for name in labels(rows):
        cells = [(figures(rows, name, test, figure), figure) for test, figure, *_ in COLUMNS]
        lines.append(_line(name, [_short(worst(*cell)) if cell[0] else "-" for cell in cells]))
    for target in results["targets"]:
        verdict = f"{target['wanted']:8}{'met' if target['met'] else 'MISSED'}"
        lines.append(f"{target['name']:31}{_short(target['value']):>6} {verdict}")
    failures = {f"{row['test']} of {row['system']}": row for row in rows if "failure" in row}
    for name, row in failures.items():
        lines.append(f"FAILED {name}: {row['failure'].splitlines()[0][:70]}")
    return "\n".join(lines)


def _line(name, cells):
    return f"{name:20}" + "".join(f"{cell:>10}" for cell in cells)


def _short(value):
    return f"{value:.0f}" if value >= 100 else f"{value:.2f}"
