"""Makes the report that workloads/FORMAT.md defines. docs/testing/lab.md has the details."""

import collections
import statistics

from .cores import add_own_times, core_figures
from .histories import NEVER
from .outcomes import ERROR_KINDS, Outcomes, sort_outcomes
from .percentiles import ratio, spread, worst_window
from .ratios import bare_ratios, empty_ratios, spread_ratios
from .records import Span
from .recovery import recovery_figures
from .resources import memory_figures, node_figures, repair_figures, traffic_figures
from .resumes import measure_resumes

_RESUME_PHASES = ("returned", "first_block", "critical", "appended", "ready")


class Phases:
    """Before, during and after the faults; and storms, which belong to none of them."""

    def __init__(self, records, resumes, repair, degraded_at_end):
        waves = collections.defaultdict(list)
        for resume in resumes:
            if resume.move["by_event"]:
                waves[resume.move["wave_s"]].append(resume)
        self.storms = [
            Span(min(r.at_s for r in wave), max(self._end_s(r, records) for r in wave))
            for wave in waves.values()
        ]
        first_s = records.first_fault_s
        if first_s is None:
            first_s = min((storm.start_s for storm in self.storms), default=NEVER)
        ends = [span.end_s for _, _, span in records.fault_spans]
        last_s = max((end_s for end_s in ends if end_s != NEVER), default=first_s)
        if repair["finished_s"] is not None:
            last_s = max(last_s, records.first_targeted_fault_s + repair["finished_s"])
        elif NEVER in ends or (ends and degraded_at_end != 0):
            last_s = NEVER  # Nothing has put an end to the fault's effects.
        self.during = Span(first_s, last_s)

    @staticmethod
    def _end_s(resume, records):
        later = (m for m in records.moves if m["session"] == resume.move["session"])
        deposed_s = (records.seconds(m["t"]) for m in later if m["t"] > resume.move["t"])
        return resume.ended_s if resume.ended_s != NEVER else next(deposed_s, NEVER)

    def of(self, due_s, taken_ms) -> str:
        # A call that the first fault catches under way must not worsen the yardstick.
        is_caught = due_s < self.during.start_s <= due_s + taken_ms / 1e3 < NEVER
        time_s = self.during.start_s if is_caught else due_s
        if any(storm.holds(time_s) for storm in self.storms):
            return "storm"
        if time_s < self.during.start_s:
            return "before"
        return "during" if self.during.holds(time_s) else "after"


class Report:
    """`verdict` is the checker's. `figures` is the JSON object; the timeline uses the rest."""

    def __init__(self, records, verdict):
        self.records, self._verdict = records, verdict
        self._workload = records.scenario.workload
        self._was_read_back = records.facts.get("read_back", False)
        self.resumes = measure_resumes(records)
        add_own_times(records, self.resumes)
        self._repair = repair_figures(records, verdict["blocks_degraded_at_end"])
        self.phases = Phases(records, self.resumes, self._repair, verdict["blocks_degraded_at_end"])
        self._by_group = sort_outcomes(records)
        self.outcomes = Outcomes()
        for outcomes in self._by_group.values():
            self.outcomes.add(outcomes)
        self.outcomes.errors["crashed"] = len(records.facts.get("crashes", ()))
        self.figures = self._whole_run()

    def _whole_run(self):
        facts, verdict = self.records.facts, self._verdict
        groups = [group.name for group in self._workload.groups]
        shared = self._of_groups(groups, self.outcomes)
        return {
            "name": self._workload.name,
            "seed": self.records.scenario.seed,
            "quick": facts.get("quick", False),
            "simulated": facts.get("simulated"),
            "overrides": facts.get("overrides", []),
            "violations": verdict["violations"],
            **shared,
            "repair": self._repair,
            **recovery_figures(self.records),
            **memory_figures(self.records),
            **traffic_figures(self.records),
            **node_figures(self.records),
            **core_figures(self.records, self.resumes),
            "ratios": self._ratios(shared) | shared["ratios"],
            "empty_ratios": empty_ratios(shared),
            "groups": {name: self._of_groups([name], self._by_group[name]) for name in groups},
            "violation_details": verdict.get("details", [])[:100],
            "porcupine": verdict.get("porcupine"),
            "resumes": [resume.row() for resume in self.resumes],
            "lab_lag_ms": spread(self._lags_ms()),
            "cold_starts": sum(move.get("cold", False) for move in self.records.moves),
            "node_counters": facts.get("node_counters", {}),
            "alarms": facts.get("alarms", []),
            "crashes": facts.get("crashes", {}),
        }

    def _lags_ms(self):
        """How late the generators made their calls. It is part of every latency."""
        calls = (call for history in self.records.histories for call in history.calls)
        return [(call.begun_ns - call.due_ns) / 1e6 for call in calls if call.is_load]

    def _of_groups(self, names, outcomes):
        resumes = [resume for resume in self.resumes if resume.group in names]
        ready = [resume for resume in resumes if not resume.excused_ready]
        read_all = [r for r in resumes if r.all_ms is not None and not r.excused_all]
        whole = [resume for resume in read_all if not resume.lost_blocks]
        told_lost_ms = [resume.all_ms for resume in read_all if resume.lost_blocks]
        told_lost_ms += [r.critical_ms for r in ready if r.all_ms is None and r.lost_blocks]
        errors = {kind: outcomes.errors[kind] for kind in ERROR_KINDS}
        return self._losses(names, outcomes) | {
            "errors": errors | {"total": sum(errors.values())},
            "resume_ms": spread(resume.ready_ms for resume in ready),
            "resume_wire_ms": spread(resume.wire_ms for resume in ready),
            "resume_all_ms": spread(resume.all_ms for resume in whole),
            "resume_all_wire_ms": spread(resume.all_wire_ms for resume in whole),
            "resume_bare_ms": spread(r.bare_ms for r in ready if r.bare_ms is not None),
            "resume_all_bare_ms": spread(r.all_bare_ms for r in whole if r.all_bare_ms is not None),
            "resume_phases_ms": {
                phase: spread((getattr(resume, f"{phase}_ms") for resume in ready), with_p90=True)
                for phase in _RESUME_PHASES
            },
            "ratios": bare_ratios(ready, whole),
            "lost_verdict_ms": spread(outcomes.lost_verdicts_ms + told_lost_ms),
            "read_ms": self._by_phase(outcomes.reads),
            "append_ms": self._by_phase(outcomes.appends),
        }

    def _losses(self, names, outcomes):
        def total(key):
            plan_of, by_session = self.records.scenario.plan_of, self._verdict.get(key, {})
            return sum(n for name, n in by_session.items() if plan_of(name).group.name in names)

        known = self._was_read_back
        sessions = sum(group.sessions for group in self._workload.groups if group.name in names)
        inspected = self._verdict["blocks_degraded_at_end"] is not None
        return {
            "blocks_lost": {
                tier: outcomes.blocks_lost[tier] if known else None for tier in ("critical", "bulk")
            },
            "blocks_lost_within_tolerance": total("lost_within_tolerance_by_session"),
            "blocks_degraded_at_end": total("degraded_by_session") if inspected else None,
            "sessions_whole": 1 - len(outcomes.not_whole) / sessions if known else None,
        }

    def _by_phase(self, timed):
        phases = collections.defaultdict(list)
        for due_s, milliseconds, _ in timed:
            phases[self.phases.of(due_s, milliseconds)].append(milliseconds)
        return {
            "before": spread(phases["before"]),
            "during": spread(phases["during"]),
            "worst_5s": worst_window([entry[:2] for entry in timed], self._workload.duration_s),
            "after": spread(phases["after"]),
        }

    def _ratios(self, figures):
        repair = self._repair
        return spread_ratios(figures) | {
            "read_over_wire": ratio(figures["read_ms"]["before"]["p50"], self._block_wire_ms()),
            "repair_over_wire": ratio(repair["span_s"], repair["wire_s"]),
            "rebuilt_over_failed": ratio(repair["bytes_rebuilt"], repair["bytes_failed"]),
            "moved_over_failed": ratio(repair["bytes_moved"], repair["bytes_failed"]),
        }

    def _block_wire_ms(self):
        reads = self.outcomes.reads
        sizes = [size for *timing, size in reads if size and self.phases.of(*timing) == "before"]
        link = self._workload.cluster.link
        return ratio(statistics.median_low(sizes) * 1e3, link) if sizes else None
