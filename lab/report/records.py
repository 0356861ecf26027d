"""Loads all the records of a run, with times in seconds from the start of its timed part."""

import collections
from dataclasses import dataclass

from lab.scenario.units import NS_PER_S
from lab.scenario.workload import CONDITIONS

from .histories import NEVER, read_histories


@dataclass(frozen=True)
class Span:
    start_s: float
    end_s: float

    def holds(self, time_s) -> bool:
        return self.start_s <= time_s < self.end_s


class Records:
    def __init__(self, scenario, run_dir):
        self.scenario = scenario
        self.facts = run_dir.facts()
        self.histories = read_histories(run_dir)
        self.faults, self.moves, self.samples, self.damage = (
            sorted(run_dir.notes(kind), key=lambda line: line["t"])
            for kind in ("faults", "moves", "samples", "damage")
        )
        self.bare, self.footprints = run_dir.notes("bare"), run_dir.notes("footprints")
        self.replay, self.cores = run_dir.notes("replay"), run_dir.notes("cores")
        self.resumed = {move["session"] for move in self.moves}
        self.fault_spans = self._fault_spans()
        self.first_fault_s = min((span.start_s for _, _, span in self.fault_spans), default=None)
        self.first_targeted_fault_s = min(
            (span.start_s for kind, _, span in self.fault_spans if kind not in CONDITIONS),
            default=None,
        )
        self._hampered = collections.defaultdict(list)
        for kind, host, span in self.fault_spans:
            if kind in ("cut", "slow"):
                self._hampered[host].append(span)
        self._deposed_s = self._deposals()

    def seconds(self, time_ns) -> float:
        return (time_ns - self.facts.get("start_ns", 0)) / NS_PER_S

    def is_excused(self, history, session, due_ns, ended_ns) -> bool:
        """Whether the owner was deposed, dead, cut off or slowed at any time of its call."""
        due_s, ended_s = self.seconds(due_ns), self.seconds(ended_ns)
        deposed_s = self._deposed_s.get((history.process, session))
        if deposed_s is None and history.process.startswith("host-"):
            deposed_s = self._deposed_s.get((None, session))
        if deposed_s is not None and ended_s >= deposed_s:
            return True
        spans = self._hampered.get(history.host, ())
        return any(span.start_s <= ended_s and due_s < span.end_s for span in spans)

    def _fault_spans(self):
        """(kind, host name, span). A fault that hits no node has its members in place of a host."""
        open_since, spans = collections.defaultdict(collections.deque), []
        for line in self.faults:
            kind, now_s = line.get("fault") or line["undone"], self.seconds(line["t"])
            for host in line["nodes"] or [tuple(line["members"])]:
                if "fault" in line:
                    open_since[kind, host].append(now_s)
                else:
                    spans.append((kind, host, Span(open_since[kind, host].popleft(), now_s)))
        for (kind, host), starts in open_since.items():
            spans += [(kind, host, Span(start_s, NEVER)) for start_s in starts]
        return spans

    def _deposals(self):
        """By (process, session), where None stands for the process that preloaded it."""
        owners, deposals = {}, {}
        for move in self.moves:
            session = move["session"]
            deposals[owners.get(session), session] = self.seconds(move["t"])
            owners[session] = move["process"]
        return deposals
