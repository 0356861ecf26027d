"""Which node the manifests named for each slot, and when, from the changes that etcd.py noted."""

from base64 import b64decode
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

from .history import NEVER, Lines

_CODE_FIELDS = {"k": 1, "tolerance": 2, "bulk_parity": 4}
_VARINT, _BYTES = 0, 2
_FIXED_BYTES = {1: 8, 5: 4}


@dataclass
class Catalog:
    codes: dict[str, dict] = field(default_factory=dict)  # By extent.
    # By (extent, slot, node): each [from, until] in which it was the holder or the incoming one.
    terms: dict[tuple, list[list]] = field(default_factory=lambda: defaultdict(list))


def load_catalog(run: Path) -> Catalog:
    lines = list(Lines(run / "catalog.jsonl"))
    members = [_value_of(line) for line in lines if _kind_of(line) == "members" and line["value"]]
    names = {member[1][0]: member[2][0].decode() for member in members}
    catalog, named = Catalog(), defaultdict(set)
    read_extent = cache(_read_extent)
    for line in (line for line in lines if _kind_of(line) == "sessions"):
        now = set()
        for extent, code, holders in map(read_extent, _value_of(line)[3]):
            catalog.codes[extent] = code
            now |= {(extent, slot, names[node]) for slot, node in holders}
        for holder in now - named[line["key"]]:
            catalog.terms[holder].append([line["t"], NEVER])
        for holder in named[line["key"]] - now:
            catalog.terms[holder][-1][1] = line["t"]
        named[line["key"]] = now
    return catalog


def _kind_of(line: dict) -> str:
    """A key is shardkeep/<cluster's name>/<its id>/<kind>/..."""
    parts = line["key"].split("/")
    return parts[3] if len(parts) > 4 else ""


# The numbers below are those of the fields in src/wire/cluster.proto and log.proto.
def _value_of(line: dict) -> dict[int, list]:
    return _fields(_fields(b64decode(line["value"]))[1][0] if line["value"] else b"")


def _read_extent(message: bytes) -> tuple[str, dict, list[tuple[int, int]]]:
    extent = _fields(message)
    code = _fields(extent[3][0])
    holders = [
        (number, _fields(holder)[1][0])
        for number, slot in enumerate(map(_fields, extent[4]))
        for holder in slot[1] + slot[2]
    ]
    return str(extent[1][0]), {name: sum(code[n]) for name, n in _CODE_FIELDS.items()}, holders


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
