"""Reads the fault log, and says which faults affected a node at a given time."""

from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from .history import NEVER, BadHistory, Lines

DESTROYS = ("power_off", "rollback", "corrupt")
SILENCES = ("kill", "pause", "cut")
_SLOWS = ("slow", "delay", "busy")  # These excuse nothing. The last two name no nodes.
# After a fault is undone, its peers may still be waiting out a retransmission timer.
SETTLE_NS = 5_000_000_000


@dataclass
class Fault:
    kind: str
    start: int
    end: float = NEVER
    cut_from: list[str] | None = None  # Hosts. Without them a cut is from all.
    corrupted: set[str] = field(default_factory=set)

    @property
    def silent_until(self) -> float:
        return self.start if self.kind in ("slow", "corrupt") else self.end + SETTLE_NS

    def takes(self, fragment: str, client_host: str) -> bool:
        """Whether it keeps this fragment of its node's from a client on that host."""
        if self.kind == "cut" and self.cut_from is not None and client_host:
            return client_host in self.cut_from
        return fragment in self.corrupted if self.kind == "corrupt" else self.kind != "slow"


class Faults:
    def __init__(self, run: Path):
        self._by_node: dict[str, list[Fault]] = defaultdict(list)
        for line in Lines(run / "faults.jsonl"):
            if "fault" in line and line["fault"] not in (*DESTROYS, *SILENCES, *_SLOWS):
                raise BadHistory(f"faults.jsonl: unknown fault in {line}")
            for node in line.get("nodes", []):
                self._take(line, self._by_node[node])
        for line in Lines(run / "victims.jsonl"):
            begun = [
                f for f in self.on(line["node"]) if f.kind == "corrupt" and f.start <= line["t"]
            ]
            if begun and "corrupt" in line["faults"]:
                begun[-1].end = line["t"]
                begun[-1].corrupted.update(line["fragments"])

    @staticmethod
    def _take(line: dict, faults: list[Fault]) -> None:
        if "fault" in line:
            end = line["t"] if line["fault"] == "corrupt" else NEVER
            faults.append(Fault(line["fault"], line["t"], end, line.get("from")))
        for fault in faults:
            if fault.kind == line.get("undone") and fault.end == NEVER:
                fault.end = line["t"]

    def on(self, node: str) -> list[Fault]:
        return self._by_node.get(node, [])

    def silences(self, node: str, start: float, end: float) -> bool:
        faults = (fault for fault in self.on(node) if fault.kind not in ("slow", "corrupt"))
        return any(fault.start <= end and fault.silent_until >= start for fault in faults)

    def excuses(self, node: str, start: float, end: float, since: float) -> bool:
        """Whether the node was silent in [start, end], or lost memory between `since` and `end`."""
        wipes = (fault for fault in self.on(node) if fault.kind in DESTROYS)
        has_lost = any(fault.start <= end and fault.silent_until >= since for fault in wipes)
        return has_lost or self.silences(node, start, end)

    def rolls_back(self, start: float, end: float) -> bool:
        """Whether some node may have been given an old copy of its arena in that time."""
        return any(
            fault.kind == "rollback" and fault.start <= end and fault.silent_until >= start
            for faults in self._by_node.values()
            for fault in faults
        )

    def is_cut(self, host: str, start: float, end: float) -> bool:
        return any(
            fault.kind == "cut" and fault.start <= end and fault.silent_until >= start
            for fault in self.on(host)
        )
