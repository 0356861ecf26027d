"""Reads arenas.jsonl for the records that held a write's bytes, and their fragments."""

from collections import defaultdict
from dataclasses import dataclass, field, replace
from pathlib import Path

from .catalog import Catalog
from .history import NEVER, Lines

_BULK = 0


@dataclass
class Copy:
    """A fragment on a node that the manifest named for its slot. Arenas are read several times a
    second, and it is taken to be there from the last reading without it until the next."""

    fragment: str
    node: str
    slot: int
    came: float
    went: float = NEVER
    last_seen: float = NEVER
    outlived_watcher: bool = False  # Then it went at some time before the next one began.

    def within(self, start: float, end: float) -> "Copy":
        came, went = max(start, self.came), min(end, self.went)
        return replace(self, came=came, went=went, last_seen=min(end, self.last_seen))


@dataclass
class Record:
    name: str
    code: dict
    seen_at: int
    written_as_critical: bool
    copies: list[Copy] = field(default_factory=list)


def load_records(run: Path, checksums: set[int], catalog: Catalog) -> dict[int, list[Record]]:
    """By checksum, oldest first. A retry or a compaction stores a write anew."""
    if not checksums:
        return {}
    records, by_checksum = {}, defaultdict(list)
    for copy, seen_at, checksum, tier in _copies(run, checksums):
        name = copy.fragment.rpartition("/")[0]
        if named := _while_named(copy, catalog):
            if name not in records:
                code = catalog.extents[name.partition("/")[0]].code
                records[name] = Record(name, code, seen_at, tier != _BULK)
                by_checksum[checksum].append(records[name])
            records[name].copies += named
    return by_checksum


def first_fragments(run: Path) -> dict[str, int]:
    """By extent: when an arena was first seen to hold one of its fragments."""
    first = {}
    for line in Lines(run / "arenas.jsonl"):
        for extent in {fragment.partition("/")[0] for fragment in line["came"]}:
            first[extent] = min(line["t"], first.get(extent, NEVER))
    return first


def _copies(run: Path, checksums: set[int]) -> list[tuple[Copy, int, int, int]]:
    copies, held_by = [], defaultdict(dict)
    for line in Lines(run / "arenas.jsonl"):
        held = held_by[line["node"]]
        # A watcher's first line lists everything.
        for fragment in held.keys() & line["gone"] if line["since"] else list(held):
            copy = held.pop(fragment)
            copy.last_seen, copy.went = max(copy.came, line["since"]), line["t"]
            copy.outlived_watcher = not line["since"]
        for fragment, (checksum, tier) in line["came"].items():
            if checksum in checksums:
                slot = int(fragment.rpartition("/")[2])
                held[fragment] = Copy(fragment, line["node"], slot, line["since"])
                copies.append((held[fragment], line["t"], checksum, tier))
    return copies


def _while_named(copy: Copy, catalog: Catalog) -> list[Copy]:
    terms = catalog.terms[copy.fragment.partition("/")[0], copy.slot, copy.node]
    clipped = (copy.within(*term) for term in terms)
    return [copy for copy in clipped if copy.came < copy.went]
