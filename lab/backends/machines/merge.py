"""Joins the records of real machines into one folder, such as a run on one machine leaves."""

import collections
import heapq
import shutil
import statistics
import sys

from lab.errors import LabError
from lab.rundir import RunDir, read_lines
from lab.scenario.scenario import Scenario
from lab.scenario.units import NS_PER_S

from . import faults
from .plan import Plan

_SAMPLE_GAP_NS = 250_000_000


def merge(folders, merged, faults_early_s=0) -> Scenario:
    """`faults_early_s` is how long before their planned times the faults may have begun."""
    parts = [RunDir(folder) for folder in folders]
    facts = [part.facts() for part in parts]
    plan = _common_plan(parts, facts)
    if any(own.get("injects") for own in facts):
        faults_early_s = max(faults_early_s, faults.LEAD_S)
    merged.create()
    for part in parts:
        shutil.copytree(part.history, merged.history, dirs_exist_ok=True)
        for kind in ("damage", "bare", "footprints"):
            for line in part.notes(kind):
                merged.note(kind, **line)
    for move in plan.moves:
        merged.note("moves", **move)
    for fault in plan.faults():
        early_s = faults_early_s if "fault" in fault else 0
        merged.note("faults", t=plan.ns(fault["at_s"] - early_s), **fault)
    racks, failed = plan.scenario.layout.racks, plan.failed_for_good()
    survivors = [own for own in facts if not failed.issuperset(racks[own["machine"]])]
    _merge_inspections(parts, survivors, merged, plan)
    _merge_samples(parts, merged)
    _merge_recordings(parts, merged)
    merged.note("run", **_merged_facts(plan, facts, survivors, merged.notes("bare")))
    return Scenario.from_facts(merged.facts())


def _common_plan(parts, facts):
    for part, own in zip(parts, facts):
        if "machine" not in own:
            raise LabError(f"{part.path} holds no records of a machine")
        if any(own[key] != facts[0][key] for key in ("document", "seed", "start_ns")):
            raise LabError(f"{part.path} and {parts[0].path} are not from the same run")
    plan = Plan(Scenario.from_facts(facts[0]), facts[0]["start_ns"] / NS_PER_S)
    machines = sorted(own["machine"] for own in facts)
    if machines != list(range(len(plan.scenario.layout.racks))):
        raise LabError(f"give the folder of every machine once, failed ones too, not of {machines}")
    return plan


def _merge_inspections(parts, survivors, merged, plan):
    for part in parts:
        for observation in part.notes("holders"):
            merged.note("holders", **observation)
    # An inspection that some machine did not finish would hide degraded blocks.
    if all(own.get("looked_end") for own in survivors):
        merged.note("holders", t=plan.start_ns, inspected="end", when="end")


def _merge_recordings(parts, merged):
    def in_common_time(kind):
        """Each file is in order, and together they may not fit in memory."""
        paths = (part.path / f"{kind}.jsonl" for part in parts)
        files = [_shifted(read_lines(path)) for path in paths if path.exists()]
        return heapq.merge(*files, key=lambda line: line["t"])

    for line in in_common_time("arenas"):
        merged.note("arenas", **line)
    changes = {}  # Each member's machine has them all. The first to hear of one dates it.
    for line in in_common_time("catalog"):
        changes.setdefault((line["revision"], line["key"]), line)
    if not changes:
        print("lab: no change in etcd was recorded, so no loss can be excused", file=sys.stderr)
    for key in sorted(changes):
        merged.note("catalog", **changes[key])


def _shifted(lines):
    offset_ns = 0
    for line in lines:
        if "offset_ns" in line:
            offset_ns = line["offset_ns"]
        else:
            yield line | {key: line[key] + offset_ns for key in ("t", "since") if line.get(key)}


def _merge_samples(parts, merged):
    samples = [(sample, part) for part in parts for sample in part.notes("samples")]
    ticks = collections.defaultdict(list)
    for sample, part in sorted(samples, key=lambda entry: entry[0]["t"]):
        ticks[sample["t"] // _SAMPLE_GAP_NS + 1].append((sample, part))
    latest, totals = {}, collections.Counter()
    for tick, entries in ticks.items():
        for sample, part in entries:
            for key in ("rebuilt", "moved", "rolled"):  # They begin anew when a machine does.
                totals[key] += max(0, (sample.get(key) or 0) - (latest.get(part, {}).get(key) or 0))
            latest[part] = sample
        merged.note(
            "samples",
            t=tick * _SAMPLE_GAP_NS,
            memory_bytes=sum(sample["memory_bytes"] for sample in latest.values()),
            overhead_bytes=max(sample["overhead_bytes"] for sample in latest.values()),
            **{key: totals[key] or None for key in ("rebuilt", "moved", "rolled")},
        )


def _merged_facts(plan, facts, survivors, bare):
    counters = collections.Counter()
    for own in facts:
        counters.update(own.get("node_counters", {}))
    crashes = {name: words for own in facts for name, words in own.get("crashes", {}).items()}
    for own in survivors:
        if "crashes" not in own:
            crashes[f"machine {own['machine']}"] = "its records end early"
    merged = plan.scenario.facts()
    if rates := [line["rate"] for line in bare if "rate" in line]:
        merged["document"]["cluster"]["link"] = f"{statistics.median(rates) * 8e-6:.0f}Mbit"
    return merged | {
        "start_ns": plan.start_ns,
        "settled_s": max((own["settled_s"] for own in facts if "settled_s" in own), default=None),
        "read_back": all(own.get("read_back") for own in survivors),
        "node_counters": dict(sorted(counters.items())),
        "alarms": sorted(alarm for own in facts for alarm in own.get("alarms", ())),
        "crashes": crashes,
    }
