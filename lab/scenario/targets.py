"""Draws the racks, nodes or etcd members that a fault hits."""

from dataclasses import dataclass, field

from lab.errors import LabError

from .layout import METADATA_MEMBERS, Host, shuffled
from .workload import CONDITIONS, Event

_ON_PROCESSES = ("kill", "rollback", "pause")
_HARMLESS_TO_MEMBERS = ("slow", "corrupt")
_ATTEMPTS = 200


@dataclass(frozen=True)
class Observed:
    """What only a running cluster can tell."""

    leader: int = 0
    fragment_bytes: dict[str, int] = field(default_factory=dict)


@dataclass(frozen=True)
class Fault:
    event: Event
    hosts: tuple[Host, ...]
    members: tuple[int, ...]  # The metadata members that share the fault.
    cut_from: tuple[Host, ...] = ()

    @property
    def kind(self) -> str:
        return self.event.do

    @property
    def node_hosts(self) -> tuple[Host, ...]:
        """A signal meant for a metadata member spares the node beside it."""
        spares_nodes = self.event.unit == "metadata_members" and self.kind in _ON_PROCESSES
        return () if spares_nodes else self.hosts

    @property
    def members_out(self) -> set[int]:
        return set() if self.kind in _HARMLESS_TO_MEMBERS else set(self.members)

    def describe(self) -> str:
        names = [host.name for host in self.node_hosts] + [f"etcd-{m}" for m in self.members]
        return f"{self.kind} of {' '.join(names)}" if names else self.kind


def draw_fault(event, layout, draw, observed, active, previous, spare_leader) -> Fault:
    """With `spare_leader`, the leader is left to another event of the same instant."""
    if event.do in CONDITIONS:
        return Fault(event, hosts=(), members=())
    if event.pick == "previous":
        return _fault(event, _again(event, layout, draw, previous), layout, draw)
    leader = layout.member_hosts[observed.leader]
    unhealthy = {host for fault in active for host in fault.hosts}
    out = {member for fault in active for member in fault.members_out}
    if spare_leader:
        unhealthy.add(leader)
        out.add(observed.leader)
    units = _units(event.unit, layout)
    healthy = [unit for unit in units if unhealthy.isdisjoint(unit)]

    def keeps_majority(chosen):
        is_blackout = event.do == "power_off" and event.targets == len(units)
        if event.unit == "metadata_members" or event.do in _HARMLESS_TO_MEMBERS or is_blackout:
            return True
        hit = out.union(layout.members_on([host for unit in chosen for host in unit]))
        return hit == out or len(hit) <= METADATA_MEMBERS // 2

    if event.pick == "adjacent":
        runs = shuffled(_adjacent_runs(units, event.targets), draw)
        choices = (run for run in runs if all(unit in healthy for unit in run))
    else:
        orders = (_preferred(event, healthy, leader, observed, draw) for _ in range(_ATTEMPTS))
        choices = (_first_allowed(order, event.targets, keeps_majority) for order in orders)
    for chosen in choices:
        if len(chosen) == event.targets and keeps_majority(chosen):
            return _fault(event, [host for unit in chosen for host in unit], layout, draw)
    raise LabError(
        f"{event.do} at {event.at_s:g}s: there are no {event.targets} healthy {event.unit} to take "
        "that leave the metadata store its majority; ask for fewer, or name metadata_members"
    )


def _units(unit, layout):
    if unit == "racks":
        return layout.racks
    hosts = layout.hosts if unit == "nodes" else sorted(set(layout.member_hosts))
    return [[host] for host in hosts]


def _preferred(event, units, leader, observed, draw):
    units = shuffled(units, draw)
    if event.pick == "busiest":
        units.sort(key=lambda unit: -sum(observed.fragment_bytes.get(h.name, 0) for h in unit))
    if event.pick == "metadata_leader":
        units.sort(key=lambda unit: leader not in unit)
    return units


def _first_allowed(units, count, is_allowed):
    chosen = []
    for unit in units:
        if len(chosen) < count and is_allowed([*chosen, unit]):
            chosen.append(unit)
    return chosen


def _adjacent_runs(units, count):
    """Those in as few zones as there can be."""
    runs = [units[first : first + count] for first in range(len(units) - count + 1)]
    zones = [len({unit[0].zone for unit in run}) for run in runs]
    return [run for run, spanned in zip(runs, zones) if spanned == min(zones)]


def _again(event, layout, draw, previous):
    if not previous:
        raise LabError(f'{event.do} at {event.at_s:g}s picks "previous", but no fault comes before')
    if not event.unit:
        return previous.hosts
    hit = [unit for unit in _units(event.unit, layout) if set(unit) & set(previous.hosts)]
    if len(hit) < event.targets:
        raise LabError(f"{event.do} at {event.at_s:g}s: the previous fault hit fewer {event.unit}")
    return [host for unit in draw.sample(hit, event.targets) for host in unit]


def _fault(event, hosts, layout, draw):
    cut_from = ()
    if event.do == "cut":
        others = [host for host in layout.hosts if host not in hosts]
        cut_from = tuple(sorted(draw.sample(others, round(event.share * len(others)))))
    return Fault(event, tuple(sorted(hosts)), tuple(layout.members_on(hosts)), cut_from)
