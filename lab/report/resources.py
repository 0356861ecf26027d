"""Computes the report's figures on repair, memory, throughput and CPU."""

import collections
import itertools
import math
import statistics

from lab.scenario.units import GiB, MiB

from .histories import live_bytes_at
from .percentiles import ratio


def repair_figures(records, degraded_at_end) -> dict:
    samples = records.samples
    last = samples[-1] if samples else {}
    busy = _spans_of_growth(records, ("rebuilt", "moved"))
    # Fragments on spare slots restore no votes, so a repair has not ended until its last roll.
    rolling = _spans_of_growth(records, ("rolled",))
    ends_s = [end_s for _, end_s in busy + rolling]
    # Nodes report a counter only once it has moved. Silence is 0 unless work was left undone.
    silence = 0 if busy or degraded_at_end == 0 else None
    return {
        "bytes_failed": sum(
            line["fragment_bytes"] for line in records.damage if not line["corrupt"]
        ),
        "bytes_rebuilt": last.get("rebuilt") or silence,
        "bytes_moved": last.get("moved") or silence,
        "started_s": busy[0][1] if busy else None,
        "finished_s": max(ends_s) if busy and degraded_at_end == 0 else None,
        "span_s": busy[-1][1] - busy[0][0] if busy and degraded_at_end == 0 else None,
        "wire_s": _repair_wire_s(records),
    }


def _spans_of_growth(records, keys: tuple[str, ...]) -> list[list[float]]:
    """Each goes from the sample before those counters grew to the one after."""
    samples, first_fault_s = records.samples, records.first_targeted_fault_s
    totals = [sum(sample.get(key) or 0 for key in keys) for sample in samples]
    return [
        [max(0, records.seconds(samples[j]["t"]) - first_fault_s) for j in (i - 1, i)]
        for i in range(1, len(samples))
        if totals[i] > totals[i - 1] and first_fault_s is not None
    ]


def _repair_wire_s(records):
    cluster = records.scenario.workload.cluster
    damaged = {
        record: size for line in records.damage for record, size in line["block_bytes"].items()
    }
    failed = {line["node"] for line in records.damage if not line["corrupt"]}
    survivors = [sum(h.name not in failed for h in rack) for rack in records.scenario.layout.racks]
    rate = sum(
        min(count * (cluster.link or math.inf), cluster.rack_uplink or math.inf)
        for count in survivors
        if count
    )
    return ratio(sum(damaged.values()), rate)


def memory_figures(records) -> dict:
    until_s = records.first_fault_s
    until_s = records.scenario.workload.duration_s if until_s is None else until_s
    samples = [sample for sample in records.samples if records.seconds(sample["t"]) < until_s]
    if "simulated" in records.facts:  # Its histories have no preload.
        live = [sample["live_bytes"] for sample in samples]
    else:
        live = live_bytes_at(records.histories, [sample["t"] for sample in samples])
    # A cluster that starts out nearly empty would otherwise be judged by its fixed costs.
    least = max(1, max(live, default=0) / 2)
    ratios = [sample["memory_bytes"] / size for sample, size in zip(samples, live) if size >= least]
    overhead = max(filter(None, (s["overhead_bytes"] for s in records.samples)), default=None)
    return {"memory_ratio": max(ratios, default=None), "node_overhead_MiB": ratio(overhead, MiB)}


def node_figures(records) -> dict:
    """The mean and the highest over the nodes, for comparing clusters of different sizes."""
    keys = ("connections", "overhead_MiB", "fragment_MiB", "messages_per_s", "cores")
    columns = {key: [line[key] for line in records.footprints] for key in keys}
    rates = sorted(line["rate"] / 1e6 for line in records.bare if "rate" in line)
    return {
        "nodes": len(records.scenario.layout.hosts),
        "settled_s": records.facts.get("settled_s"),
        "per_node": {
            f"{key}_{name}": function(values) if values else None
            for key, values in columns.items()
            for name, function in (("mean", statistics.fmean), ("max", max))
        },
        "bare_tcp_MBps": {
            name: function(rates) if rates else None
            for name, function in (("min", min), ("median", statistics.median), ("max", max))
        },
    }


def traffic_figures(records) -> dict:
    duration_s = records.scenario.workload.duration_s
    timed = [history for history in records.histories if not history.is_read_back]
    moved = {"append": 0, "read": 0}
    for call in itertools.chain.from_iterable(history.calls for history in timed):
        for kind, time_ns, size in _transfers(call):
            if 0 <= records.seconds(time_ns) <= duration_s:
                moved[kind] += size
    moved = records.facts.get("logical_bytes", moved)  # A simulator records only some calls.
    counters = sum((history.counters for history in timed), collections.Counter())
    cpu_s = None if all(moved.values()) else records.facts.get("cpu_s")
    return {
        "read_amplification": ratio(counters["net.bytes_received"], counters["load.bytes_read"]),
        "throughput_MBps": {kind: size / duration_s / 1e6 for kind, size in moved.items()},
        "cpu_s_per_GiB": {kind: ratio(cpu_s, size / GiB) for kind, size in moved.items()},
        "client_counters": dict(sorted(counters.items())),
    }


def _transfers(call):
    if call.kind == "stream":
        return [("read", line["t"], line["bytes"]) for line in call.blocks if "content" in line]
    if call.error or call.kind not in ("read", "append", "write"):
        return []
    if call.kind == "read":
        return [("read", call.ended_ns, call.answer["bytes"])]
    return [("append", call.ended_ns, call.keys["bytes"])]
