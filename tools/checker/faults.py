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


class Faults:
    def __init__(self, run: Path):
        self._by_node: dict[str, list[Fault]] = defaultdict(list)
        for line in Lines(run / "faults.jsonl"):
            if "fault" in line and line["fault"] not in (*DESTROYS, *SILENCES, "slow"):
                raise BadHistory(f"faults.jsonl: unknown fault in {line}")
            for node in line.get("nodes", []):
                self._take(line, self._by_node[node])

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
        return any(
            fault.start <= end
            and (
                (fault.kind in DESTROYS and fault.end >= whole_at)
                or (fault.kind in (*SILENCES, "power_off") and fault.end + SETTLE_NS >= start)
            )
            for fault in self._by_node.get(node, [])
        )

    def returned(self, node: str, start: float, end: float) -> bool:
        """Whether it came back in [start, end] with what it held."""
        faults = self._by_node.get(node, [])
        return any(fault.kind in SILENCES and start <= fault.end <= end for fault in faults)

    def is_cut(self, host: str, start: float, end: float) -> bool:
        return any(
            fault.kind == "cut" and fault.start <= end and fault.end + SETTLE_NS >= start
            for fault in self._by_node.get(host, [])
        )
