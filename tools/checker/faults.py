"""What the lab did to each node, and when that excuses a missing fragment."""

from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from .history import NEVER, BadHistory, Lines

DESTROYS = ("power_off", "rollback", "corrupt")
SILENCES = ("kill", "pause", "cut")
# After a fault is undone, its peers may still be waiting out a retransmission timer.
SETTLE_NS = 5_000_000_000


@dataclass
class Fault:
    kind: str
    start: int
    end: float = NEVER
    fragments: set[str] | None = None  # What it struck, if the lab looked into the arena.

    def destroys(self, whole_at: float, end: float) -> bool:
        return self.kind in DESTROYS and self.start <= end and self.end >= whole_at

    def silences(self, start: float, end: float) -> bool:
        is_silence = self.kind in (*SILENCES, "power_off")
        return is_silence and self.start <= end and self.end + SETTLE_NS >= start

    def may_hide_more(self, start: float, end: float) -> bool:
        """Whether the node may have been silent about a fragment that came after the listing: one
        that is cut off goes on running, and so does one that has just returned."""
        return self.silences(start, end) and (self.kind == "cut" or self.end <= end)


class Faults:
    def __init__(self, run: Path):
        self._by_node: dict[str, list[Fault]] = defaultdict(list)
        for line in Lines(run / "faults.jsonl"):
            if "fault" in line and line["fault"] not in (*DESTROYS, *SILENCES, "slow"):
                raise BadHistory(f"faults.jsonl: unknown fault in {line}")
            for node in line.get("nodes", []):
                self._take(line, self._by_node[node])
        for line in Lines(run / "victims.jsonl"):
            begun = [fault for fault in self._by_node[line["node"]] if fault.start <= line["t"]]
            for kind, fault in {fault.kind: fault for fault in begun}.items():  # The latest.
                if kind in line["faults"]:
                    fault.fragments = set(line["fragments"])

    @staticmethod
    def _take(line: dict, faults: list[Fault]) -> None:
        if "fault" in line:
            end = line["t"] if line["fault"] == "corrupt" else NEVER
            faults.append(Fault(line["fault"], line["t"], end))
        for fault in faults:
            if fault.kind == line.get("undone") and fault.end == NEVER:
                fault.end = line["t"]

    def excuses(self, node: str, whole_at: float, start: float, end: float) -> bool:
        """Whether a fragment that the node had at `whole_at` may be out of reach in [start, end]."""
        return bool(self.excusing(node, whole_at, start, end))

    def struck(self, node: str, fragment: str, whole_at, start, end) -> bool | None:
        """Whether a fault that excuses the node found this fragment on it. None if nobody knows."""
        faults = self.excusing(node, whole_at, start, end)
        if any(fragment in (fault.fragments or ()) for fault in faults):
            return True
        if any(fault.fragments is None or fault.may_hide_more(start, end) for fault in faults):
            return None
        return False

    def excusing(self, node: str, whole_at: float, start: float, end: float) -> list[Fault]:
        faults = self._by_node.get(node, [])
        return [f for f in faults if f.destroys(whole_at, end) or f.silences(start, end)]

    def returned(self, node: str, start: float, end: float) -> bool:
        """Whether it came back in [start, end] with what it held."""
        faults = self._by_node.get(node, [])
        return any(fault.kind in SILENCES and start <= fault.end <= end for fault in faults)

    def is_cut(self, host: str, start: float, end: float) -> bool:
        return any(
            fault.kind == "cut" and fault.start <= end and fault.end + SETTLE_NS >= start
            for fault in self._by_node.get(host, [])
        )
