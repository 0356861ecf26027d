"""The account of which blocks a buffer holds, by which `restore` fetches only the others."""

from __future__ import annotations

import bisect
import struct
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager

from . import _arguments as check
from ._errors import Invalid
from ._handles import BlockInfo
from ._native import Call

_BLOCK = struct.Struct("=IIQ")  # The library's HeldBlock: index, size and version.


class Contents:
    """Which blocks a buffer holds. Keep one with the buffer, and give it to `restore` as `have`.

    A new one says that the buffer holds none. `Contents(session.list())` describes a buffer that
    holds just those blocks, one straight after another. It can be pickled and copied.
    """

    def __init__(self, blocks: Iterable[BlockInfo] = ()):
        try:
            self._packed = b"".join(_BLOCK.pack(b.index, b.size, b.version) for b in blocks)
        except (AttributeError, struct.error):
            raise TypeError("blocks must be BlockInfos, such as those of `list`") from None
        self._forgotten: set[int] = set()

    def forget(self, index: int) -> None:
        """Has the next restore fetch this block. Call it before you change its bytes in the buffer."""
        self._forgotten.add(check.count(index, "index"))

    def versions(self) -> dict[int, int]:
        """The version of each block that the buffer holds, by index."""
        blocks = _BLOCK.iter_unpack(self._packed)
        return {i: version for i, _, version in blocks if version and i not in self._forgotten}

    def __repr__(self) -> str:
        return f"<shardkeep contents of {len(self.versions())} blocks>"

    def __getstate__(self) -> dict[str, object]:
        return {"_packed": self._packed, "_forgotten": set(self._forgotten)}

    def _settled(self) -> bytes:
        """The account, with no version for the blocks that were forgotten."""
        if self._forgotten:
            packed = bytearray(self._packed)
            indexes, versions = (
                memoryview(packed).cast("I")[::4],
                memoryview(packed).cast("Q")[1::2],
            )
            for index in self._forgotten:
                at = bisect.bisect_left(indexes, index)
                if at < len(indexes) and indexes[at] == index:
                    versions[at] = 0
            self._packed, self._forgotten = bytes(packed), set()
        return self._packed


@contextmanager
def updating(
    have: Contents | None, start: Callable[[bytes | None], Call[int]]
) -> Iterator[Callable[[], Call[int]]]:
    """Gives the function that starts a restore. `have` claims nothing until that has ended, so no
    interruption can leave it saying more than is true."""
    if have is None:
        yield lambda: start(None)
        return
    if not isinstance(have, Contents):
        raise TypeError(f"have must be a shardkeep.Contents, not {type(have).__name__}")
    calls: list[Call[int]] = []

    def begin() -> Call[int]:
        held, have._packed = have._settled(), b""
        try:
            calls.append(start(held))
        except (TypeError, Invalid):  # Its arguments were refused, so it has not begun.
            have._packed = held
            raise
        return calls[0]

    try:
        yield begin
    finally:
        if calls:
            have._packed = calls.pop().held()
