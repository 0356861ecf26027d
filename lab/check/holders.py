"""Loads the inspector's observations, and checks that blocks were in enough distinct racks."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .faults import Faults
from .history import NEVER, Lines, Violation


def full_count(extent: dict, critical: bool) -> int:
    return extent["k"] + extent["critical_parity" if critical else "bulk_parity"]


def promised_count(extent: dict, critical: bool) -> int:
    return extent["k"] + extent["tolerance" if critical else "bulk_parity"]


def racks_holding(block: dict, extent: dict) -> int:
    return len({extent["racks"][slot] for slot in block["held"]})


def condition_of(block: dict, observation: dict) -> str:
    """ "full", "degraded" or "lost"."""
    extent = observation["extents"].get(block["extent"])
    if extent is None or len(block["held"]) < extent["k"]:
        return "lost"
    is_full = racks_holding(block, extent) >= full_count(extent, block["critical"])
    return "full" if is_full else "degraded"


@dataclass
class SessionObservations:
    """All the inspector's lines about one session name, in the order of their times."""

    layouts: list[dict] = field(default_factory=list)  # Every line: each has the manifest.
    observations: list[dict] = field(default_factory=list)  # Those that have the blocks too.
    # By extent: each (slot, node) that etcd named as holder, which may be between two layouts.
    named: dict[str, set[tuple[int, str]]] = field(default_factory=dict)

    def excused_slots(self, extent: str, faults: Faults, until: float) -> set[int]:
        """The slots to which a fault has happened, on any node that was seen to hold them."""
        holders = set(self.named.get(extent, ()))
        for line in self.layouts:
            if extent in line["extents"]:
                holders.update(enumerate(line["extents"][extent]["nodes"]))
        return {slot for slot, node in holders if faults.excuses(node, -NEVER, until, since=-NEVER)}


def load_observations(run: Path) -> tuple[dict[str, SessionObservations], list[dict] | None]:
    """By session name; and the observations of the last complete inspection at the end, if any."""
    observed = defaultdict(SessionObservations)
    lines = list(Lines(run / "holders.jsonl"))
    for line in sorted((line for line in lines if "session" in line), key=lambda line: line["t"]):
        observed[line["session"]].layouts.append(line)
        if "blocks" in line:
            observed[line["session"]].observations.append(line)
    ends = [line["inspected"] for line in lines if "inspected" in line and line["when"] == "end"]
    if not ends:
        return observed, None
    return observed, [line for line in lines if line.get("inspection") == ends[-1]]


def check_placement(session: str, seen: SessionObservations, faults: Faults) -> Iterator[Violation]:
    crowded = {
        name: extent["racks"]
        for line in seen.layouts
        for name, extent in line["extents"].items()
        if len(set(extent["racks"])) < len(extent["racks"])
    }
    for name, racks in crowded.items():
        yield Violation("placement", session, f"extent {name} has two slots in a rack: {racks}")
    short = {}
    for observation in seen.observations:
        if observation[
            "steady"
        ]:  # Otherwise a write may have freed fragments while they were counted.
            short.update(_short_blocks(observation, seen, faults))
    for message in short.values():
        yield Violation("placement", session, message)


def _short_blocks(
    observation: dict, seen: SessionObservations, faults: Faults
) -> Iterator[tuple[int, str]]:
    excused = {
        name: seen.excused_slots(name, faults, observation["until"]) | set(extent["silent"])
        for name, extent in observation["extents"].items()
    }
    for index, block in enumerate(observation["blocks"]):
        extent = observation["extents"].get(block["extent"])
        if extent is None:
            if not any(excused.values()):
                yield index, f"no node has a header for block {index}"
            continue
        racks = racks_holding(block, extent)
        promised = promised_count(extent, block["critical"])
        if racks + len(excused[block["extent"]] - set(block["held"])) < promised:
            yield (
                index,
                f"block {index} sits in {racks} racks, not {promised}, and no fault explains it",
            )
