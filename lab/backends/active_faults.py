"""Says what the faults that are in force do to each host together, for real and simulated runs."""

from dataclasses import dataclass

FREEZING = {"power_off", "pause"}
ENDING = {"kill", "rollback"}
FAILING = FREEZING | ENDING | {"cut"}


@dataclass(frozen=True)
class ActiveFaults:
    """It never changes, so that other threads can consult it while faults begin and end."""

    faults: tuple = ()

    def __iter__(self):
        return iter(self.faults)

    def adding(self, begun):
        """Corruption is over as soon as it is done."""
        return ActiveFaults((*self.faults, *(fault for fault in begun if fault.kind != "corrupt")))

    def without(self, undone):
        left = list(self.faults)
        for fault in undone:
            left.remove(fault)
        return ActiveFaults(tuple(left))

    def kinds_on(self, host) -> set[str]:
        return {fault.kind for fault in self if host in fault.node_hosts}

    def kinds_on_member(self, member) -> set[str]:
        return {fault.kind for fault in self if member in fault.members}

    def cuts(self) -> list:
        return [fault for fault in self if fault.kind == "cut"]

    def slowing(self, host) -> tuple[float | None, float]:
        """The lowest rate that a fault sets on the host's link, if any does, and the worst loss."""
        events = [fault.event for fault in self if fault.kind == "slow" and host in fault.hosts]
        rate = min((event.link for event in events if event.link), default=None)
        return rate, max((event.loss for event in events), default=0)
