"""Joins a workload and a seed into a scenario: all that is settled before a run starts."""

import secrets

from . import workload as workloads
from .layout import Layout
from .plan import draw_sessions
from .timetable import Timetable


class Scenario:
    def __init__(self, document, seed=None, trace_dirs=()):
        self.document = document
        self.trace_dirs = [str(folder) for folder in trace_dirs]
        self.workload = workloads.parse(document)
        seed = self.workload.seed if seed is None else seed
        self.seed_was_given = seed is not None
        self.seed = seed if self.seed_was_given else secrets.randbits(31)
        self.layout = Layout(self.workload.cluster, self.seed)
        self.sessions = draw_sessions(self.workload, self.layout, self.seed, trace_dirs)
        self.by_name = {session.name: session for session in self.sessions}

    def facts(self) -> dict:
        return {"document": self.document, "seed": self.seed, "trace_dirs": self.trace_dirs}

    @classmethod
    def from_facts(cls, facts):
        return cls(facts["document"], facts["seed"], facts["trace_dirs"])

    def timetable(self) -> Timetable:
        return Timetable(self.workload, self.layout, self.sessions, self.seed)

    def plan_of(self, name_in_cluster):
        """A session that was deleted and begun anew is called NAME.1, NAME.2, and so on."""
        return self.by_name.get(name_in_cluster) or self.by_name[name_in_cluster.rsplit(".", 1)[0]]

    def depends_on_observation(self) -> bool:
        return any(event.pick in ("busiest", "metadata_leader") for event in self.workload.events)
