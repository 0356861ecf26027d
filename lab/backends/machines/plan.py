"""Plans a run on real machines. Each computes the same plan, so they need no coordinator.

Nothing can be observed ahead, so `busiest` and `metadata_leader` fall back on the seed.
"""

import copy
from dataclasses import dataclass, field

from lab.backends import commands
from lab.errors import LabError
from lab.scenario.layout import Host
from lab.scenario.targets import Observed
from lab.scenario.units import NS_PER_S
from lab.scenario.workload import parse


def scaled_to(document, machines) -> dict:
    """The workload with a rack for each machine, and sessions in proportion. Faults keep their size."""
    factor = machines / parse(document).cluster.racks
    scaled = copy.deepcopy(document)
    scaled["cluster"]["racks"] = machines
    for key in ("link", "rack_uplink"):
        scaled["cluster"].pop(key, None)  # Real links are measured, not set.
    for group in scaled["group"]:
        group["sessions"] = max(1, round(group["sessions"] * factor))
    return scaled


@dataclass
class Part:
    """One client process."""

    name: str
    writer: int
    host: Host
    begins_s: float | None  # None for the one that preloads.
    first_command: object  # A function of the seed addresses.
    buffer_bytes: int
    later_commands: list = field(default_factory=list)


class Plan:
    def __init__(self, scenario, start_unix_s):
        if not scenario.seed_was_given:
            raise LabError("every machine must draw the same plan: give them one --seed")
        self.scenario = scenario
        self.start_ns = round(start_unix_s * NS_PER_S)
        self.steps = scenario.timetable().forecast(Observed())
        self.parts, self.moves = [], []
        self.last_owners = owners = {}
        by_host = {}
        for plan in scenario.sessions:
            by_host.setdefault(plan.first_host, []).append(plan)
        for host, plans in sorted(by_host.items()):
            owners |= dict.fromkeys((plan.name for plan in plans), self._preloader(host, plans))
        for step in self.steps:
            for move in step.moves:
                owners[move.session].later_commands.append(
                    commands.depose(move) | {"at_s": step.at_s}
                )
                owners[move.session] = new_owner = self._new_owner(move, step.at_s)
                self.moves.append(move.record(new_owner.name) | {"t": self.ns(step.at_s)})

    def faults(self) -> list[dict]:
        """For the fault log, and for whoever injects them from outside."""
        return [
            {"at_s": step.at_s, key: fault.kind, "racks": sorted({h.rack for h in fault.hosts})}
            | {"nodes": [host.name for host in fault.node_hosts], "members": fault.members}
            for step in self.steps
            for key, faults in (("undone", step.undone), ("fault", step.begun))
            for fault in faults
        ]

    def hosts_on(self, racks) -> list[Host]:
        return [host for rack in sorted(racks) for host in self.scenario.layout.racks[rack]]

    def failed_for_good(self) -> set[Host]:
        faults = [fault for step in self.steps for fault in step.begun]
        lasting = [f for f in faults if not f.event.for_s and f.kind not in ("slow", "corrupt")]
        return {host for fault in lasting for host in fault.node_hosts}

    def first_failure_s(self, host) -> float | None:
        faults = (fault for fault in self.faults() if host.name in fault["nodes"])
        return next((f["at_s"] for f in faults if f.get("fault") not in ("slow", "corrupt")), None)

    def ns(self, time_s) -> int:
        return self.start_ns + round(time_s * NS_PER_S)

    def _preloader(self, host, plans):
        buffer_bytes = sum(map(commands.load_buffer_bytes, plans))

        def command(seeds):
            # A machine has few cores for its nodes, and hundreds of creates at once would time out.
            return commands.preload(plans, host, seeds) | {"one_at_a_time": True}

        return self._add("host", host, None, command, buffer_bytes)

    def _new_owner(self, move, at_s):
        plan = self.scenario.by_name[move.session]

        def command(seeds):
            return commands.resume(plan, move, seeds) | {"at_s": at_s}

        return self._add(
            "resume", move.host, at_s, command, commands.resume_buffer_bytes(plan, move, at_s)
        )

    def _add(self, role, *details):
        writer = len(self.parts)
        self.parts.append(Part(f"{role}-{writer}", writer, *details))
        return self.parts[-1]
