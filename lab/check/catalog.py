"""Rebuilds each session's extents, and each slot's holders, from the changes that etcd.py noted.

A manifest lists the extents of the log, and may reserve successors for the open one. A successor is
in use as soon as a closed mark names it, which can be long before etcd lists it in the log.
"""

from base64 import b64decode
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

from .history import NEVER, Lines

_CODE_FIELDS = {"k": 1, "tolerance": 2, "bulk_parity": 4}
_VARINT, _BYTES = 0, 2
_FIXED_BYTES = {1: 8, 5: 4}

# An extent's place in the log of a name: how often the name had been deleted, and its position.
Place = tuple[int, int]


@dataclass
class Extent:
    id: str
    place: Place
    code: dict
    nodes: list[str]  # The first holder of each slot. Repair moves only those of sealed extents.
    seen_at: float = NEVER  # When a manifest or an observation first showed it in the log.


@dataclass
class Catalog:
    extents: dict[str, Extent] = field(default_factory=dict)  # By id.
    of_session: dict[str, list[Extent]] = field(default_factory=lambda: defaultdict(list))
    # By session: each time by which etcd had listed an extent as open, with that extent's place.
    listings: dict[str, list[tuple]] = field(default_factory=lambda: defaultdict(list))
    # By (extent, slot, node): each [from, until] in which it was the holder, incoming or parked.
    terms: dict[tuple, list[list]] = field(default_factory=lambda: defaultdict(list))
    # By extent: each (slot, node) that was ever its holder.
    holders: dict[str, set[tuple[int, str]]] = field(default_factory=lambda: defaultdict(set))

    def sealed_at(self, session: str, extent: Extent) -> float:
        """When etcd was first seen to list a later extent, or to have deleted the session."""
        return min(
            (t for t, place in self.listings[session] if place > extent.place), default=NEVER
        )


def load_catalog(run: Path, observations: Iterable[dict] = ()) -> Catalog:
    lines = list(Lines(run / "catalog.jsonl"))
    members = [_value_of(line) for line in lines if _kind_of(line) == "members" and line["value"]]
    names = {member[1][0]: member[2][0].decode() for member in members}
    catalog, named, deletions = Catalog(), defaultdict(set), defaultdict(int)
    read_extent = cache(_read_extent)
    for line in (line for line in lines if _kind_of(line) == "sessions"):
        session = line["key"].split("/", 4)[4]
        deletions[session] += not line["value"]
        manifest, now = _value_of(line), set()
        numbered: list[int] = []
        for name, position, code, packed in map(read_extent, manifest[3] + manifest[10]):
            slots = [[_unpack(*holder, numbered) for holder in slot] for slot in packed]
            now |= {(name, j, names[node]) for j, nodes in enumerate(slots) for node in nodes}
            holders = [names[nodes[0]] if nodes else "" for nodes in slots]  # A slot may be vacant.
            catalog.holders[name].update(enumerate(holders))
            if name not in catalog.extents:
                catalog.extents[name] = Extent(name, (deletions[session], position), code, holders)
                catalog.of_session[session].append(catalog.extents[name])
        log = [catalog.extents[read_extent(message)[0]] for message in manifest[3]]
        for extent in log:
            extent.seen_at = min(extent.seen_at, line["t"])
        place = log[-1].place if log else (deletions[session], -1)
        catalog.listings[session].append((line["t"], place))
        for holder in now - named[session]:
            catalog.terms[holder].append([line["t"], NEVER])
        for holder in named[session] - now:
            catalog.terms[holder][-1][1] = line["t"]
        named[session] = now
    for observation in observations:
        _add_observation(catalog, observation)
    return catalog


def _add_observation(catalog: Catalog, observation: dict) -> None:
    """What an observation shows was so at some time before its end, so its end is what counts."""
    place = None
    for name, seen in observation["extents"].items():
        if extent := catalog.extents.get(name):
            extent.seen_at, place = min(extent.seen_at, observation["until"]), extent.place
        elif place:  # The watch on etcd missed it, but those before it are sealed all the same.
            place = place[0], place[1] + 1
        if place and not seen.get("unlisted"):
            catalog.listings[observation["session"]].append((observation["until"], place))


def _kind_of(line: dict) -> str:
    """A key is shardkeep/<cluster's name>/<its id>/<kind>/..."""
    parts = line["key"].split("/")
    return parts[3] if len(parts) > 4 else ""


# The numbers in this file are those of the fields in src/wire/cluster.proto and log.proto.
def _value_of(line: dict) -> dict[int, list]:
    return _fields(_fields(b64decode(line["value"]))[1][0] if line["value"] else b"")


def _unpack(node: int, repeats: int, numbered: list[int]) -> int:
    """The node of the manifest's next holder, as src/wire/packed.h describes."""
    if repeats and not node:
        return numbered[repeats - 1]
    numbered.append(node)
    return node


def _read_extent(message: bytes) -> tuple[str, int, dict, list[list[tuple[int, int]]]]:
    """The id, the position, the code, and each slot's holder followed by its other nodes."""
    extent = _fields(message)
    parities = _fields(extent[3][0])
    code = {name: sum(parities[number]) for name, number in _CODE_FIELDS.items()}
    slots = [
        [(sum(holder[1]), sum(holder[4])) for holder in map(_fields, slot[1] + slot[2] + slot[6])]
        for slot in map(_fields, extent[4])
    ]
    return str(extent[1][0]), sum(extent[2]), code, slots


def _fields(message: bytes) -> dict[int, list]:
    """Protobuf's encoding, of which too little is needed to depend on its library."""
    fields, at = defaultdict(list), 0
    while at < len(message):
        tag, at = _varint(message, at)
        number, kind = divmod(tag, 8)
        if kind == _VARINT:
            value, at = _varint(message, at)
        elif kind == _BYTES:
            size, at = _varint(message, at)
            value, at = message[at : at + size], at + size
        else:
            size = _FIXED_BYTES[kind]
            value, at = int.from_bytes(message[at : at + size], "little"), at + size
        fields[number].append(value)
    return fields


def _varint(message: bytes, at: int) -> tuple[int, int]:
    value = shift = 0
    while message[at] & 0x80:
        value, shift, at = value | (message[at] & 0x7F) << shift, shift + 7, at + 1
    return value | message[at] << shift, at + 1
