"""Formats a report as the tables that the lab prints."""

import textwrap

from lab.scenario.units import MiB

_RESUME_ROWS = 64
_RESUME_TIMES = ("wire", "bare", "returned", "critical", "appended", "ready", "all_wire", "all")


def summarize(figures, expectations) -> str:
    title = f"{figures['name']}, seed {figures['seed']}"
    title += "".join(f", {override}" for override in figures["overrides"])
    if figures["quick"]:
        title += " (QUICK: repair was not awaited, and nothing was read back)"
    if figures["simulated"]:
        title += " (SIMULATED: blocks are sizes, so violations are not checked)"
    sections = (
        [title],
        _resumes(figures["resumes"]),
        _counters("client counters", figures["client_counters"]),
        _counters("node counters", figures["node_counters"]),
        _spreads(figures),
        _phases(figures["resume_phases_ms"]),
        _cores(figures["storm_cpu"]["until_last"]),
        _totals(figures),
        _problems(figures),
        _expectations(expectations),
    )
    return "\n\n".join("\n".join(lines) for lines in sections if lines)


def _number(value):
    if value is None:
        return "null"
    if isinstance(value, int):
        return str(value)
    return f"{value:.1f}" if abs(value) >= 10 else f"{value:.3f}"


def _table(rows):
    cells = [[cell if isinstance(cell, str) else _number(cell) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells)]
    return [
        "  ".join([row[0].ljust(widths[0]), *map(str.rjust, row[1:], widths[1:])]) for row in cells
    ]


def _resumes(resumes):
    def lateness(resume):
        return (resume["counted"], resume["ready_ms"] is None, resume["ready_ms"] or 0)

    rows = [
        [resume["session"] + ("" if resume["counted"] else " (not counted)")]
        + [resume["host"], resume["rack"], resume["at_s"]]
        + [resume["critical_bytes"] / MiB, resume["total_bytes"] / MiB]
        + [resume[f"{name}_ms"] for name in _RESUME_TIMES]
        for resume in sorted(resumes, key=lateness, reverse=True)[:_RESUME_ROWS]
    ]
    head = ["slowest resumes, ms", "host", "rack", "at s", "crit MiB", "all MiB", *_RESUME_TIMES]
    return rows and _table([head, *rows])


def _counters(title, counters):
    text = "  ".join(f"{name}={value}" for name, value in counters.items() if value)
    return text and textwrap.wrap(f"{title}: {text}", 100, subsequent_indent="  ")


def _spreads(figures):
    names = [f"resume{part}{kind}" for part in ("", "_all") for kind in ("", "_wire", "_bare")]
    spreads = {name: figures[f"{name}_ms"] for name in (*names, "lost_verdict", "lab_lag")}
    for name in ("read", "append"):
        spreads |= {f"{name} {phase}": spread for phase, spread in figures[f"{name}_ms"].items()}
    rows = [[name, *spread.values()] for name, spread in spreads.items() if spread["n"]]
    return rows and _table([["ms", "n", "p50", "p99", "max"], *rows])


def _phases(phases: dict) -> list[str]:
    rows = [[name, *spread.values()] for name, spread in phases.items() if spread["n"]]
    return rows and _table([["resumes' phases, ms", *phases["ready"]], *rows])


def _cores(usage: dict) -> list[str]:
    if usage["span_ms"] is None:
        return []
    rows = [[role, *figures.values()] for role, figures in usage.items() if type(figures) is dict]
    title = f"{usage['cores']} cores were {usage['busy']:.0%} busy"
    title += f" in the {usage['span_ms']:.0f} ms of the first storm"
    return [title, *_table([["", *usage["nodes"]], *rows])]


def _totals(figures):
    def line(key):
        value = figures[key]
        if not isinstance(value, dict):
            return f"{key}: {value if isinstance(value, str) else _number(value)}"
        shown = {k: v for k, v in value.items() if v or k == "total" or key == "blocks_lost"}
        return f"{key}: " + ("  ".join(f"{k}={_number(v)}" for k, v in shown.items()) or "-")

    keys = (
        *("violations", "porcupine", "errors", "blocks_lost", "blocks_lost_within_tolerance"),
        *("blocks_degraded_at_end", "sessions_whole", "repair", "read_amplification"),
        *("memory_ratio", "node_overhead_MiB", "throughput_MBps", "cpu_s_per_GiB", "ratios"),
        *("settled_s", "per_node", "bare_tcp_MBps"),
        *(["simulated"] if figures["simulated"] else []),
    )
    return [row for key in keys for row in textwrap.wrap(line(key), 100, subsequent_indent="  ")]


def _problems(figures):
    lines = [
        f"VIOLATION {detail['promise']}, {detail['session']}: {detail['message']}"
        for detail in figures["violation_details"][:10]
    ]
    lines += [f"CRASH of {name}:\n{words}" for name, words in figures["crashes"].items()]
    lines += [f"alarm on {alarm}" for alarm in figures["alarms"][:10]]
    if figures["cold_starts"]:
        lines.append(f"{figures['cold_starts']} resumes had to wait for their process to start")
    return lines


def _expectations(expectations):
    rows = [
        [e.key, e.value, ", ".join(f"{side} {limit}" for side, limit in e.bound.items()), e.result]
        for e in expectations
    ]
    lines = rows and _table([["expected", "value", "bound", ""], *rows])
    if any(e.result == "empty" for e in expectations):
        lines.append("An empty ratio had no calls to compare, and says nothing: add another seed.")
    return lines
