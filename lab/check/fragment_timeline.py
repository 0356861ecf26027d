"""Works out which of a record's fragments a given client could reach at any moment."""

from .faults import DESTROYS, Fault, Faults
from .history import NEVER, Call
from .ledger import Copy, Record


class FragmentTimeline:
    def __init__(self, record: Record, promised: int, faults: Faults, client_host: str):
        self.record = record
        self.promised = promised
        self._copies = [(copy, _outages(copy, faults, client_host)) for copy in record.copies]
        times = set()
        for copy, outages in self._copies:
            times.update([copy.came, copy.went], *outages)
        self.changes = sorted(times)

    def serving(self, time: float, for_good: bool = False) -> set[int]:
        """The slots that had a sound fragment on a node in reach. With `for_good`, outages that
        will end are overlooked."""
        return {
            copy.slot
            for copy, outages in self._copies
            if copy.came <= time < copy.went and not _is_out(outages, time, for_good)
        }

    def failed(self, time: float, for_good: bool = False) -> set[int]:
        """The other slots that a fault had taken one from, unless the record was whole after that."""
        whole_until = self._whole_until(time)
        return {
            copy.slot
            for copy, outages in self._copies
            if copy.came <= time and copy.went >= whole_until and _is_out(outages, time, for_good)
        } - self.serving(time, for_good)

    def is_accounted_for(self, time: float) -> bool:
        """If not, the record is unfinished, or was freed, or was trimmed too far. What is left of
        one that faults have destroyed for good need not be kept."""
        whole_until = self._whole_until(time)
        return self._adds_up(time, for_good=False) or any(
            len(self.serving(then, for_good=True)) < self.record.code["k"]
            and self._adds_up(then, for_good=True)
            for then in self.changes
            if whole_until <= then <= time
        )

    def is_whole_during(self, call: Call) -> bool:
        times = [call.start, *(time for time in self.changes if call.start < time <= call.end)]
        return all(len(self.serving(time)) >= self.promised for time in times)

    def _adds_up(self, time: float, for_good: bool) -> bool:
        return len(self.serving(time, for_good) | self.failed(time, for_good)) >= self.promised

    def _whole_until(self, time: float) -> float:
        for change in reversed([change for change in self.changes if change <= time]):
            if len(self.serving(change)) >= self.promised:
                return time
            time = change
        return -NEVER


def _outages(copy: Copy, faults: Faults, client_host: str) -> list[tuple[float, float]]:
    """From when until when each fault kept this copy from the client."""
    return [
        (fault.start, NEVER if _destroyed(fault, copy) else fault.silent_until)
        for fault in faults.on(copy.node)
        if _found(fault, copy) and fault.takes(copy.fragment, client_host)
    ]


def _found(fault: Fault, copy: Copy) -> bool:
    """A copy that was not seen after the fault began may have been freed just before. But the lab
    lists what it corrupts, and a real machine's watcher loses power with its node."""
    if fault.kind == "corrupt" or copy.outlived_watcher:
        return fault.start < copy.went
    return fault.start <= copy.last_seen


def _destroyed(fault: Fault, copy: Copy) -> bool:
    """A corrupt copy stays until it is found. One that outlasts a rollback was in the old memory."""
    if fault.kind == "corrupt":
        return copy.came < fault.end
    return fault.kind in DESTROYS and copy.last_seen < fault.end


def _is_out(outages: list[tuple[float, float]], time: float, for_good: bool) -> bool:
    return any(start <= time < end and (end == NEVER or not for_good) for start, end in outages)
