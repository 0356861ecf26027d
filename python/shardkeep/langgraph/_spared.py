"""Blanks all that a deleted run has stored, apart from what rebuilds other runs' DeltaChannels.

Such records stay in their places. A value in them is overwritten with zeros, and the name of its
type with dashes, by which readers know to leave it out.
"""

from collections.abc import Iterator, Mapping
from typing import Any

from ._thread import Thread


def is_blank(kind: str) -> bool:
    return set(kind) == {"-"}


def blocks_to_blank(
    thread: Thread, rebuilt: Mapping[range, set[str]]
) -> Iterator[tuple[int, bytes]]:
    """`rebuilt` has the channels that are rebuilt from each checkpoint, or from its writes."""
    log = thread.log
    for base, channels in rebuilt.items():
        _, space, id_ = log.key_of[base].split(" ", 2)
        for record in (base, *thread.writes(space, id_)):
            if not log.spared.isdisjoint((base, record)):
                header, blobs = log.read(record)
                header, blank = _blanked(header, channels)
                yield from log.blocks_to_blank(record, header, blobs, blank)


def _blanked(header: Any, kept: set[str]) -> tuple[Any, set[int]]:
    """The new header, and the numbers of the blobs that go."""
    if "writes" in header:
        writes = header["writes"]
        blank = {number for number, (channel, _) in enumerate(writes) if channel not in kept}
        writes = [[it, _dashes(kind, n in blank)] for n, (it, kind) in enumerate(writes)]
        return header | {"writes": writes}, blank
    # The first blob is the metadata. The second has only the checkpoint's id and versions.
    blank = {0, *(number for number, it in enumerate(header["inline"], 2) if it not in kept)}
    types = [_dashes(kind, number in blank) for number, kind in enumerate(header["types"])]
    return header | {"types": types}, blank


def _dashes(kind: str, is_blanked: bool) -> str:
    return "-" * len(kind) if is_blanked else kind
